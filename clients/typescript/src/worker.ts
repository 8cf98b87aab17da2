// A worker of a group: follows its share of a prefix, and commits its position to the cluster.

import type { Cluster } from "./cluster.js";
import { type Change, type ChangeOptions, feedEvents, RepeatFilter } from "./feed.js";
import { COMMIT_EVERY_MS, DEFAULT_LEASE_SECONDS, RESPONSE_TIMEOUT_MS, sleep } from "./timing.js";

export interface WorkOptions extends ChangeOptions {
  /** The name of a stream, outside the prefix, in which the cluster keeps the group's state. */
  group: string;
  /** A name that no other running worker has: a random one by default. */
  worker?: string;
  /** How long a worker that has died keeps its streams: 15 s by default. */
  leaseSeconds?: number;
}

/** A worker's share of the streams. It has no position while others still hold all of it. */
interface Share {
  generation: number;
  position: string | null;
  /** Whether the share is due to change, which takes a commit between two changes. */
  rebalance: boolean;
}

export async function* work<T>(
  cluster: Cluster,
  prefix: string,
  options: WorkOptions,
): AsyncGenerator<Change<T>> {
  const member = new GroupMember(cluster, prefix, options);
  try {
    await member.commit();
    for (;;) {
      const from = member.position;
      if (from === null) {
        await sleep(COMMIT_EVERY_MS, options.signal);
        await member.commit();
        continue;
      }
      // Nothing from an earlier share counts as seen: another worker may have gone back in it since.
      const filter = new RepeatFilter();
      for await (const event of feedEvents<T>(cluster, prefix, { ...options, from }, filter)) {
        if (typeof event === "string") member.position = event;
        else yield event;
        if (member.mustCommit && (await member.commit()) === "reassigned") break;
      }
    }
  } finally {
    await member.leave();
  }
}

/** A worker's calls to `/v1/feed/commit`. */
class GroupMember {
  /** The last position before which every change has been dealt with. */
  position: string | null = null;
  /** Whether the worker must stop between two changes, and call `commit`. */
  mustCommit = false;
  readonly #cluster: Cluster;
  readonly #identity: object;
  readonly #signal: AbortSignal | undefined;
  readonly #left = new AbortController();
  readonly #backgroundCommits: Promise<void>;
  #generation: number | undefined;
  /** Counts the commits, so that the group can tell a late copy from a new one. */
  #counter = 0;

  constructor(cluster: Cluster, prefix: string, options: WorkOptions) {
    const { group, from, leaseSeconds: lease = DEFAULT_LEASE_SECONDS } = options;
    const worker = options.worker ?? crypto.getRandomValues(new Uint32Array(3)).join("-");
    this.#cluster = cluster;
    this.#identity = { group, prefix, worker, from, lease };
    this.#signal = options.signal;
    this.#backgroundCommits = this.#commitUntilLeft((lease * 1000) / 4).catch(() => {});
  }

  /** Joins, or saves the position. After `reassigned`, the feed must begin again at `position`. */
  async commit(): Promise<"kept" | "reassigned"> {
    const request = { ...this.#request({}), signal: this.#signal };
    const share = await this.#cluster.callWithRetries<Share>(request);
    this.mustCommit = false;
    if (share.generation === this.#generation && this.position !== null) return "kept";
    this.#generation = share.generation;
    this.position = share.position;
    return "reassigned";
  }

  /** Saves the position and gives the streams up. If that fails, the lease runs out instead. */
  async leave(): Promise<void> {
    this.#left.abort();
    await this.#backgroundCommits;
    if (this.#generation === undefined) return;
    await this.#cluster.call(this.#request({ leave: true })).catch(() => {});
  }

  /** Saves the position and renews the lease, without holding up the work or changing the share. */
  async #commitUntilLeft(quarterLeaseMs: number): Promise<never> {
    const everyMs = Math.min(COMMIT_EVERY_MS, quarterLeaseMs);
    // A silent node is left while there is time to renew the lease at another.
    const urgentMs = Math.min(Math.max(quarterLeaseMs, COMMIT_EVERY_MS), RESPONSE_TIMEOUT_MS);
    for (;;) {
      await sleep(everyMs, this.#left.signal);
      if (this.position === null) continue;
      const request = { ...this.#request({ busy: true }), urgentMs };
      // A failure is left for `commit` to retry or to throw.
      const share = await this.#cluster.call<Share>(request).catch(() => undefined);
      this.mustCommit ||= !share || share.rebalance || share.generation !== this.#generation;
    }
  }

  #request(flags: object) {
    const counter = ++this.#counter;
    const progress = { generation: this.#generation, position: this.position ?? undefined };
    const body = JSON.stringify({ ...this.#identity, ...progress, ...flags, counter });
    return { method: "POST", path: "/v1/feed/commit", body } as const;
  }
}
