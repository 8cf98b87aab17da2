// When a call is sent again: exponential backoff for each call, and a retry budget for the client.
//
// The budget ties retries to successes, as Finagle's `RetryBudget` does, so that they cannot keep
// an overloaded cluster overloaded. It delays a retry instead of failing its call.

import {
  awakeNow,
  FIRST_RETRY_PAUSE_MS,
  FREE_RETRY_EVERY_MS,
  LONGEST_RETRY_PAUSE_MS,
  SHORTEST_STALL_MS,
  sleep,
} from "./timing.js";

/** The tokens that a retry takes. A success earns one. */
const RETRY_TOKENS = 10;
/** The most tokens that can be saved, which is what a client starts with. */
const MAX_TOKENS = 100 * RETRY_TOKENS;

/** A token bucket that all of a client's retries draw from. */
export class RetryBudget {
  /** When a call last succeeded. */
  lastDepositAt = 0;
  #tokens = MAX_TOKENS;
  #nextFreeRetryAt = 0;

  deposit(tokens: number): void {
    this.lastDepositAt = awakeNow();
    this.#tokens = Math.min(this.#tokens + tokens, MAX_TOKENS);
  }

  /** Pays for one retry, if it may go now. */
  tryWithdraw(): boolean {
    if (this.#tokens >= RETRY_TOKENS) {
      this.#tokens -= RETRY_TOKENS;
      return true;
    }
    if (awakeNow() < this.#nextFreeRetryAt) return false;
    this.#nextFreeRetryAt = awakeNow() + FREE_RETRY_EVERY_MS;
    return true;
  }
}

/** The waits between the attempts of one call. */
export class Backoff {
  readonly #budget: RetryBudget;
  readonly #startedAt = awakeNow();
  readonly #patienceMs: number;
  readonly #deadline: number;
  #pauseMs = FIRST_RETRY_PAUSE_MS;
  #hasRetried = false;
  #corrections = 0;

  constructor(budget: RetryBudget, patienceMs: number) {
    this.#budget = budget;
    this.#patienceMs = patienceMs;
    this.#deadline = this.#startedAt + patienceMs;
  }

  get hasRunOut(): boolean {
    return awakeNow() >= this.#deadline;
  }

  /** Whether the call has lasted for its patience, and no other has succeeded for as long. */
  get isStalled(): boolean {
    const since = Math.max(this.#startedAt, this.#budget.lastDepositAt);
    return awakeNow() - since >= Math.max(this.#patienceMs, SHORTEST_STALL_MS);
  }

  /**
   * Waits until the next attempt may go, or returns false if the call's patience has run out. A call
   * that still lacks budget at its deadline makes a last attempt anyway.
   */
  async pause(signal?: AbortSignal): Promise<boolean> {
    if (this.hasRunOut) return false;
    do {
      await sleep(this.#pauseMs * (0.5 + Math.random()), signal);
      this.#pauseMs = Math.min(this.#pauseMs * 2, LONGEST_RETRY_PAUSE_MS);
    } while (!this.#budget.tryWithdraw() && !this.hasRunOut);
    this.#hasRetried = true;
    return true;
  }

  /**
   * Whether an attempt that has only learnt of a deletion may be sent again, at once. The first always
   * may, and later ones until the call's patience has run out.
   */
  allowsCorrection(): boolean {
    return this.#corrections++ === 0 || !this.hasRunOut;
  }

  /** Credits the budget. A retry that succeeds is refunded, so only those that fail are rationed. */
  succeed(): void {
    this.#budget.deposit(this.#hasRetried ? 1 + RETRY_TOKENS : 1);
  }
}
