// Tells a frozen node from a busy one, so that a request need not wait for its timeout.
//
// Both leave a request unanswered, and to hang up on a busy node would only add to its work. But a node that is
// running answers a probe on another connection at once. So an overdue request has its address probed.
//
// Behind a balancer of connections, a probe may reach another node than the request has. So a round has several
// probes, and half of them close their connections, to be balanced anew in the next round. The others leave
// connections to running nodes for the retries.
//
// A probe counts as unanswered only well after another of its round has been answered, by the same address or by
// the client's next one. So a slow network, or a pause of this program, is not blamed on a node.
//
// A balancer soon gives a frozen node no new connections, and so no probes, while a retry may have gone there just
// before. So a verdict stands for a while, and ends the address's overdue requests without further probes.

import {
  FIRST_PROBE_PAUSE_MS,
  FROZEN_VERDICT_STANDS_MS,
  LONGEST_PROBE_PAUSE_MS,
  PROBE_LAG_MS,
  sleep,
  startTimer,
} from "./timing.js";
import type { Exchange } from "./transport.js";

const PROBES_IN_A_ROUND = 6;

export interface ProbeRequests {
  /** Sends an address a request that a node answers without any work, and that has no token. */
  probe(url: string, closesConnection: boolean): Exchange;
  /** The address that the client would try after this one, if it has another. */
  nextAfter(url: string): string | undefined;
}

export class FrozenNodeDetector {
  readonly #requests: ProbeRequests;
  /** By address: what gives up each overdue request, and what ends the probing. */
  readonly #suspects = new Map<string, { overdue: Set<() => void>; ending: AbortController }>();
  /** By address, when probes have last found a frozen node there. */
  readonly #verdicts = new Map<string, number>();

  constructor(requests: ProbeRequests) {
    this.#requests = requests;
  }

  /** Calls `giveUp` if a wait outlasts `usualMs`, and a node at `url` is frozen. Returns the function that ends the wait. */
  watch(url: string, usualMs: number, giveUp: () => void): () => void {
    let end = startTimer(() => (end = this.#suspect(url, giveUp)), usualMs);
    return () => end();
  }

  #suspect(url: string, giveUp: () => void): () => void {
    const verdictAgeMs = performance.now() - (this.#verdicts.get(url) ?? -Infinity);
    if (verdictAgeMs < FROZEN_VERDICT_STANDS_MS) return startTimer(giveUp, PROBE_LAG_MS);
    const known = this.#suspects.get(url);
    const suspect = known ?? { overdue: new Set(), ending: new AbortController() };
    const { overdue, ending } = suspect;
    overdue.add(giveUp);
    this.#suspects.set(url, suspect);
    if (!known) this.#keepProbing(url, overdue, ending.signal).catch(() => {});
    return () => {
      if (!overdue.delete(giveUp) || overdue.size > 0) return;
      this.#suspects.delete(url);
      ending.abort();
    };
  }

  async #keepProbing(url: string, overdue: Set<() => void>, signal: AbortSignal): Promise<void> {
    for (
      let pauseMs = FIRST_PROBE_PAUSE_MS;
      !(await this.#hasFrozenNode(url, signal));
      pauseMs *= 2
    ) {
      await sleep(Math.min(pauseMs, LONGEST_PROBE_PAUSE_MS), signal);
    }
    this.#verdicts.set(url, performance.now());
    for (const giveUp of overdue) giveUp();
  }

  /** Makes one round of probes. */
  async #hasFrozenNode(url: string, signal: AbortSignal): Promise<boolean> {
    const own = Array.from({ length: PROBES_IN_A_ROUND }, (_, place) =>
      this.#requests.probe(url, place % 2 === 0),
    );
    const next = this.#requests.nextAfter(url);
    const all = next ? [...own, this.#requests.probe(next, false)] : own;
    const over = new AbortController();
    const end = () => over.abort();
    signal.addEventListener("abort", end);
    const firstAnswer = Promise.any(all.map(({ response }) => response));
    try {
      return await Promise.race([
        // A probe that fails has met no frozen node.
        Promise.allSettled(own.map(({ response }) => response)).then(() => false),
        firstAnswer.then(() => sleep(PROBE_LAG_MS, over.signal)).then(() => true),
        sleep(LONGEST_PROBE_PAUSE_MS, over.signal).then(() => false),
      ]).catch(() => false);
    } finally {
      end();
      signal.removeEventListener("abort", end);
      for (const probe of all) probe.cancel();
    }
  }
}
