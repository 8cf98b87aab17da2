// Which streams share a producer's next call, and to which node that goes.
//
// The streams that have something to send wait in a lane for their owner. A call costs the client as
// much as a hundred items, so small calls are rationed. A producer that is not busy has calls to spare,
// and sends to every owner at once. A busy one sends to the owners in turn. If a turn would come too
// late, the lane's streams go along with another owner's call, and are relayed.

import type { StreamQueue } from "./stream-queue.js";
import { LONGEST_TURN_MS, SMALL_CALL_EVERY_MS } from "./timing.js";

/** The most small calls that can be saved up. */
const MAX_SPARE_CALLS = 32;
/** A call of so many items shows a producer for which CPU matters more than 5 ms. Its ration is half. */
const HEAVY_CALL_ITEMS = 16;

export interface Lane {
  /** `undefined` for the streams whose owner is unknown, or out of reach. */
  readonly owner: string | undefined;
  due: StreamQueue[];
  /** When the lane last became due, or had its turn. */
  waitsSince: number;
  callsInFlight: number;
}

export class Lanes {
  readonly #lanes = new Map<string | undefined, Lane>();
  readonly #smallCallEveryMs: number;
  #spareCalls = MAX_SPARE_CALLS;
  #refilledAt = 0;
  #latestCharge = 1;

  constructor(lingerMs: number) {
    this.#smallCallEveryMs = Math.min(Math.max(lingerMs, Number.EPSILON), SMALL_CALL_EVERY_MS);
  }

  add(queue: StreamQueue, owner: string | undefined): void {
    let lane = this.#lanes.get(owner);
    if (!lane) {
      lane = { owner, due: [], waitsSince: 0, callsInFlight: 0 };
      this.#lanes.set(owner, lane);
    }
    if (lane.due.length === 0) lane.waitsSince = performance.now();
    lane.due.push(queue);
  }

  /**
   * The lanes that may send, the longest waiting first. While there are several, none gets more than half
   * of the window, so that a node which has stopped answering does not hold up the others' streams.
   */
  ready(window: number): Lane[] {
    for (const { owner, due, callsInFlight } of this.#lanes.values()) {
      if (due.length === 0 && callsInFlight === 0) this.#lanes.delete(owner);
    }
    const hasRoom = ({ owner, callsInFlight }: Lane) =>
      callsInFlight < (owner === undefined && this.#lanes.size === 1 ? window : window / 2);
    const lanes = [...this.#lanes.values()].filter((lane) => lane.due.length > 0 && hasRoom(lane));
    return lanes.sort((a, b) => a.waitsSince - b.waitsSince);
  }

  spareCalls(now: number): number {
    const earned = (now - this.#refilledAt) / this.#smallCallEveryMs;
    this.#spareCalls = Math.min(this.#spareCalls + Math.max(earned, 0), MAX_SPARE_CALLS);
    this.#refilledAt = now;
    return Math.floor(this.#spareCalls);
  }

  chargeSmallCall(items: number): void {
    this.#latestCharge = items < HEAVY_CALL_ITEMS ? 1 : 2;
    this.#spareCalls -= this.#latestCharge;
  }

  isOverdue(lane: Lane, now: number): boolean {
    return now - lane.waitsSince >= LONGEST_TURN_MS * this.#latestCharge;
  }
}
