// A worker of a group: follows its share of a prefix, and commits its position to the cluster.

import type { Cluster } from "./cluster.js";
import { type Change, type ChangeOptions, feedEvents, RepeatFilter } from "./feed.js";
import {
  awakeNow,
  COMMIT_EVERY_MS,
  DEFAULT_LEASE_SECONDS,
  FIRST_HANDOVER_PAUSE_MS,
  HANDOVER_CHECK_MS,
  RESPONSE_TIMEOUT_MS,
  sleep,
} from "./timing.js";

export interface GroupOptions extends ChangeOptions {
  /** The name of a stream, outside the prefix, in which the cluster keeps the group's state. */
  group: string;
  /** A name that no other running worker has: a random one by default. */
  worker?: string;
  /** How long a worker that has died keeps its streams: 15 s by default. */
  leaseSeconds?: number;
}

export interface WorkOptions extends GroupOptions {
  /**
   * With `true`, asking for a change commits the one before, so the loop must finish each change before
   * it goes on. With `false`, only `commit` does. There is no default, since neither suits every loop.
   */
  autoCommit: boolean;
}

export interface BatchOptions extends GroupOptions {
  /** A batch is full at this many records: 10,000 by default. A change without any counts as one. */
  maxRecords?: number;
  /** The least time for which a batch that is not full waits for more. It may wait a second longer. */
  lingerMs?: number;
}

/** A worker's changes. The worker leaves its group when the loop over them ends. */
export interface Work<T = unknown> extends AsyncGenerator<Change<T>> {
  /** Says that this change and all before it are dealt with. That is saved in the background. */
  commit(change: Change<T>): void;
  /** Says so of this change alone, for changes that are dealt with at once and finish in any order. */
  commitOnly(change: Change<T>): void;
}

/** How far behind the workers of a group are. */
export interface GroupStatus {
  /** The group has committed every change that is older than this. */
  lagMs: number;
  /** Whether it has yet to get through the streams that existed when it began, and lags since then. */
  firstPass: boolean;
  /** Its saved position. A feed from there gives what it has yet to commit. */
  position: string;
  /** Each holds a `share` of all streams, from 0 to 1, and has a lag unless that is 0. */
  workers: { name: string; share: number; lagMs: number | null }[];
  /** How many changes they have parked. Those do not count towards the lag. */
  parked: number;
}

export interface ParkOptions {
  group: string;
  /** For whoever runs `freshet group parked`, such as the error. Its first 256 bytes are kept. */
  reason?: unknown;
}

export async function park(
  cluster: Cluster,
  prefix: string,
  { stream, id, next, closed, deleted, records }: Change,
  { group, reason = "" }: ParkOptions,
): Promise<void> {
  const first = records[0]?.seq ?? next;
  // Decoding replaces half of a surrogate pair, which a node would refuse.
  const text = new TextDecoder().decode(new TextEncoder().encode(String(reason).slice(0, 256)));
  const change = { stream, id, first, next, closed, deleted, reason: text };
  const body = JSON.stringify({ group, prefix, park: change });
  await cluster.callWithRetries({ method: "POST", path: "/v1/feed/parked", body });
}

export async function groupStatus(
  cluster: Cluster,
  prefix: string,
  group: string,
): Promise<GroupStatus> {
  const body = JSON.stringify({ group, prefix });
  const status = await cluster.callWithRetries<{
    lag_ms: number;
    first_pass: boolean;
    position: string;
    workers: { name: string; share: number; lag_ms: number | null }[];
    parked?: number;
  }>({ method: "POST", path: "/v1/feed/status", body });
  const workers = status.workers.map(({ name, share, lag_ms: lagMs }) => ({ name, share, lagMs }));
  const { position, parked = 0 } = status;
  return { lagMs: status.lag_ms, firstPass: status.first_pass, position, workers, parked };
}

const DEFAULT_BATCH_RECORDS = 10_000;
/** The most positions that wait for a commit. Beyond that, the newest replaces the one before. */
const MAX_HELD_POSITIONS = 1024;
/** The most changes between two positions. A successor may repeat that many. */
const CHANGES_PER_POSITION = 32;

/** A worker's share of the streams. It has no position while others still hold all of it. */
interface Share {
  generation: number;
  position: string | null;
  /** Whether the share is due to change, which takes a commit between two changes. */
  rebalance: boolean;
}

export function work<T>(cluster: Cluster, prefix: string, options: WorkOptions): Work<T> {
  if (typeof options.autoCommit !== "boolean") {
    throw new TypeError(
      "give work() autoCommit: true if the loop finishes each change before it takes the next; " +
        "otherwise give autoCommit: false and call commit(change), or use workInBatches()",
    );
  }
  const member = new GroupMember<T>(cluster, prefix, options);
  async function* changes(): AsyncGenerator<Change<T>> {
    for await (const change of member.events()) {
      if (!change) continue;
      yield change;
      if (options.autoCommit) member.commit(change);
    }
  }
  return Object.assign(changes(), {
    commit: (change: Change<T>) => member.commit(change),
    commitOnly: (change: Change<T>) => member.commitOnly(change),
  });
}

export async function workInBatches<T>(
  cluster: Cluster,
  prefix: string,
  { maxRecords = DEFAULT_BATCH_RECORDS, lingerMs = 0, ...options }: BatchOptions,
  handle: (changes: Change<T>[]) => unknown,
): Promise<void> {
  const member = new GroupMember<T>(cluster, prefix, options);
  let batch: Change<T>[] = [];
  let records = 0;
  let dueAt = 0;
  for await (const change of member.events()) {
    // The share has been lost, so the batch's streams may be with another worker by now.
    if (!member.isAtWork) [batch, records] = [[], 0];
    if (change) {
      if (batch.push(change) === 1) dueAt = awakeNow() + lingerMs;
      records += Math.max(change.records.length, 1);
    }
    const last = batch.at(-1);
    if (last && (change ? records >= maxRecords : member.isShareDue || awakeNow() >= dueAt)) {
      await handle(batch);
      member.commit(last);
      [batch, records] = [[], 0];
    }
  }
}

/** A worker's feed, and its calls to `/v1/feed/commit`. */
class GroupMember<T> {
  /** Whether the share is due to change, which waits until every change so far is committed. */
  isShareDue = false;
  /** The last position before which every change is committed. */
  #position: string | null = null;
  /** The later positions, each with the count of changes that had been given before it. */
  #held: { given: number; position: string }[] = [];
  /** Each change's place among those given, from 1. */
  readonly #places = new WeakMap<Change<T>, number>();
  #given = 0;
  /** The places of this share's changes that are not committed, in order. */
  readonly #inHand = new Set<number>();
  /** The next pause for a change of the share: its length, and the earliest time for it. */
  #handoverPause = { ms: FIRST_HANDOVER_PAUSE_MS, dueAt: 0 };
  /** Whether a renewal has failed or found another share, so that the worker must stop and ask. */
  #isShareInDoubt = false;
  readonly #prefix: string;
  readonly #options: GroupOptions;
  readonly #cluster: Cluster;
  readonly #identity: object;
  readonly #left = new AbortController();
  #generation: number | undefined;
  /** Counts the commits, so that the group can tell a late copy from a new one. */
  #counter = 0;

  constructor(cluster: Cluster, prefix: string, options: GroupOptions) {
    const { group, from, leaseSeconds: lease = DEFAULT_LEASE_SECONDS } = options;
    const worker = options.worker ?? crypto.getRandomValues(new Uint32Array(3)).join("-");
    this.#cluster = cluster;
    this.#identity = { group, prefix, worker, from, lease };
    this.#prefix = prefix;
    this.#options = options;
  }

  /** Whether a change of this share has been given, and not committed. */
  get isAtWork(): boolean {
    return this.#inHand.size > 0;
  }

  /** Joins, and yields each change, and `undefined` at each position and new share. At its end it leaves. */
  async *events(): AsyncGenerator<Change<T> | undefined> {
    const { leaseSeconds = DEFAULT_LEASE_SECONDS, signal } = this.#options;
    const renewals = this.#commitUntilLeft((leaseSeconds * 1000) / 4).catch(() => {});
    try {
      await this.#askForShare();
      for (;;) {
        yield;
        if (this.#position !== null) {
          yield* this.#followShare(this.#position);
        } else {
          await sleep(COMMIT_EVERY_MS, signal);
          await this.#askForShare();
        }
      }
    } finally {
      this.#left.abort();
      await renewals;
      // If this fails, the lease runs out instead.
      if (this.#generation !== undefined) {
        await this.#cluster.call(this.#request({ leave: true })).catch(() => {});
      }
    }
  }

  commit(change: Change<T>): void {
    const last = this.#placeOf(change);
    for (const place of this.#inHand) {
      if (place > last) break;
      this.#inHand.delete(place);
    }
  }

  commitOnly(change: Change<T>): void {
    this.#inHand.delete(this.#placeOf(change));
  }

  #placeOf(change: Change<T>): number {
    const place = this.#places.get(change);
    if (!place) throw new TypeError("give commit() a change that this worker has yielded");
    if (this.#left.signal.aborted) {
      throw new Error(
        "the worker has left its group, so the change will come again; commit inside the loop",
      );
    }
    return place;
  }

  async *#followShare(from: string): AsyncGenerator<Change<T> | undefined> {
    // Nothing from an earlier share counts as seen: another worker may have gone back in it since.
    const filter = new RepeatFilter();
    const options = { ...this.#options, from };
    const events = feedEvents<T>(
      this.#cluster,
      this.#prefix,
      options,
      filter,
      CHANGES_PER_POSITION,
    );
    for await (const event of events) {
      if (typeof event === "string") {
        const given = this.#given;
        if (this.#held.at(-1)?.given === given || this.#held.length === MAX_HELD_POSITIONS)
          this.#held.pop();
        this.#held.push({ given, position: event });
        yield;
        if (this.isShareDue && this.isAtWork) await this.#pauseForHandover();
      } else {
        this.#places.set(event, ++this.#given);
        this.#inHand.add(this.#given);
        yield event;
      }
      const mustAsk = this.#isShareInDoubt || (this.isShareDue && !this.isAtWork);
      if (mustAsk && (await this.#askForShare()) === "reassigned") return;
    }
  }

  /**
   * Takes no new changes for a while, so that those in hand get committed. A caller may commit only once it
   * has more, so a pause is followed by as long a time at work. Changes may be slow, so the next is twice as long.
   */
  async #pauseForHandover(): Promise<void> {
    const { ms, dueAt } = this.#handoverPause;
    if (awakeNow() < dueAt) return;
    const end = awakeNow() + ms;
    this.#handoverPause = { ms: 2 * ms, dueAt: end + ms };
    while (this.isAtWork && !this.#isShareInDoubt && awakeNow() < end) {
      await sleep(HANDOVER_CHECK_MS, this.#options.signal);
    }
  }

  /** Joins, or saves the position. After `reassigned`, the feed must begin again. */
  async #askForShare(): Promise<"kept" | "reassigned"> {
    const flags = this.isAtWork ? { busy: true } : {};
    const request = { ...this.#request(flags), signal: this.#options.signal };
    const share = await this.#cluster.callWithRetries<Share>(request);
    this.#isShareInDoubt = false;
    this.isShareDue = false;
    this.#handoverPause = { ms: FIRST_HANDOVER_PAUSE_MS, dueAt: 0 };
    if (share.generation === this.#generation && this.#position !== null) return "kept";
    this.#generation = share.generation;
    this.#position = share.position;
    // What was not committed comes again, so a later commit of it must save nothing.
    this.#held = [];
    this.#inHand.clear();
    return "reassigned";
  }

  /** Saves the position and renews the lease, without holding up the work or changing the share. */
  async #commitUntilLeft(quarterLeaseMs: number): Promise<never> {
    const everyMs = Math.min(COMMIT_EVERY_MS, quarterLeaseMs);
    // A silent node is left while there is time to renew the lease at another.
    const urgentMs = Math.min(Math.max(quarterLeaseMs, COMMIT_EVERY_MS), RESPONSE_TIMEOUT_MS);
    for (;;) {
      await sleep(everyMs, this.#left.signal);
      if (this.#position === null) continue;
      const request = { ...this.#request({ busy: true }), urgentMs };
      // A failure is left for `#askForShare` to retry or to throw.
      const share = await this.#cluster.call<Share>(request).catch(() => undefined);
      this.#isShareInDoubt ||= !share || share.generation !== this.#generation;
      this.isShareDue ||= share?.rebalance ?? false;
    }
  }

  #request(flags: object) {
    const [oldestInHand = Infinity] = this.#inHand;
    while (this.#held[0] && this.#held[0].given < oldestInHand) {
      this.#position = this.#held.shift()!.position;
    }
    const counter = ++this.#counter;
    const progress = { generation: this.#generation, position: this.#position ?? undefined };
    const body = JSON.stringify({ ...this.#identity, ...progress, ...flags, counter });
    return { method: "POST", path: "/v1/feed/commit", body } as const;
  }
}
