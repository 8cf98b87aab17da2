// The client: the calls on one stream, listing, and the way to producers, tails and feeds.

import { sendDestructive, sendItem } from "./batch.js";
import { type ClientOptions, Cluster, LAST_DELETION_HEADER, NO_DELETION } from "./cluster.js";
import { Dispatchers, type ProducerOptions } from "./dispatcher.js";
import { hasCode } from "./error.js";
import { type Change, feed, type FeedOptions } from "./feed.js";
import { checkOptions } from "./options.js";
import { Producer } from "./producer.js";
import {
  encodeSettings,
  offsetAt,
  type Position,
  streamPath,
  type StreamRecord,
  type StreamSettings,
} from "./records.js";
import { endsWorkWithItsRequest } from "./runtime.js";
import { SharedTail } from "./shared-tail.js";
import { read, type ReadOptions, tail, type TailOptions, type TailSource } from "./tail.js";
import {
  type BatchOptions,
  groupStatus,
  type GroupStatus,
  type Work,
  work,
  workInBatches,
  type WorkOptions,
} from "./worker.js";

export interface ListedStream {
  name: string;
  contentType: string;
  /** The number of the oldest record that is kept. */
  first: number;
  /** The number that the next record will get. */
  next: number;
  closed: boolean;
  /** The size of all records that have been appended, even if they are trimmed. Not from `create`. */
  bytes?: number;
  /** The time of a client's latest write or trim, in ms since 1970. Not from `create`. */
  changedMs?: number;
}

export interface StreamInfo extends ListedStream, Omit<StreamSettings, "contentType"> {
  /** Differs between two streams that had the same name. */
  id: string;
  /** The stream's end, as a position to save. */
  nextOffset: string;
}

/** A stream as a node describes it. */
interface Description extends Omit<ListedStream, "contentType" | "changedMs"> {
  id: string;
  next_offset: string;
  content_type: string;
  changed_ms?: number;
  ttl?: number;
  expires_at?: string;
  retention?: number;
}

/** A client for one cluster. It holds no connection of its own, so there is nothing to close. */
export class Freshet {
  readonly #cluster: Cluster;
  readonly #dispatchers: Dispatchers;
  readonly #sharedTail: SharedTail;

  constructor(options: ClientOptions) {
    checkOptions("Freshet", options);
    this.#cluster = new Cluster(options);
    this.#dispatchers = new Dispatchers(this.#cluster);
    this.#sharedTail = new SharedTail(this.#cluster);
  }

  /** @internal */
  get cluster(): Cluster {
    return this.#cluster;
  }

  /** Creates a stream. It is no error if the stream exists with the same settings. */
  async create(stream: string, settings: StreamSettings = {}): Promise<StreamInfo> {
    checkOptions("create", settings);
    const item = { create: { stream, ...encodeSettings(settings) } };
    return toInfo(stream, await sendItem(this.#cluster, item, "idempotent"));
  }

  /**
   * Creates a stream that begins with the records of `source`, or those `before` a position,
   * and copies none of them. It is no error if the same fork exists.
   */
  async fork(stream: string, options: { source: string; before?: Position }) {
    checkOptions("fork", options);
    const { source, before } = options;
    const headers: Record<string, string> = {
      "stream-forked-from": streamPath(source),
      [LAST_DELETION_HEADER]: NO_DELETION,
    };
    if (before !== undefined) {
      headers["stream-fork-offset"] = typeof before === "string" ? before : offsetAt(before);
    }
    await this.#cluster.callWithRetries({ method: "PUT", path: streamPath(stream), headers });
  }

  async info(stream: string): Promise<StreamInfo> {
    return toInfo(stream, await sendItem(this.#cluster, { inspect: { stream } }, "none"));
  }

  /** Yields the streams whose names begin with `prefix`, in the order of their names. */
  async *list(prefix = ""): AsyncGenerator<ListedStream> {
    let after: string | null = "";
    while (after !== null) {
      const path: string = `/v1/streams?${new URLSearchParams({ prefix, after })}`;
      const page = await this.#cluster.callWithRetries<{
        streams: Description[];
        next_after: string | null;
      }>({ method: "GET", path });
      for (const listed of page.streams) {
        const { name, content_type: contentType, first, next, closed, bytes } = listed;
        yield { name, contentType, first, next, closed, bytes, changedMs: listed.changed_ms };
      }
      after = page.next_after;
    }
  }

  /**
   * Makes a producer, which is cheap: those with the same options share their calls and their buffer.
   * A failure stays with its producer, so make one for each request or job.
   */
  producer<T = unknown>(options: ProducerOptions = {}): Producer<T> {
    checkOptions("producer", options);
    return new Producer(this.#dispatchers.get(options), this);
  }

  /** Yields a stream's records, and ends when it has caught up. */
  read<T = unknown>(stream: string, options: ReadOptions = {}): AsyncGenerator<StreamRecord<T>> {
    checkOptions("read", options);
    return read(this.#cluster, stream, options);
  }

  /**
   * Yields the records of up to 10,000 streams over one request, and waits for more until all are
   * closed. It resumes by itself after a failure, and repeats and misses nothing.
   */
  tail<T = unknown>(
    streams: TailSource | readonly TailSource[],
    options: TailOptions = {},
  ): AsyncGenerator<StreamRecord<T>> {
    checkOptions("tail", options);
    const sources = [streams].flat();
    for (const source of sources) {
      if (typeof source !== "string") checkOptions("a tail's stream", source);
    }
    return tail(this.#cluster, sources, options);
  }

  /**
   * Like `tail` for one stream, but all of a client's calls share one request. A call adds its stream
   * to that, and the end of its loop removes it. One stream's error or slow reader affects no other.
   */
  follow<T = unknown>(stream: string, options: ReadOptions = {}): AsyncGenerator<StreamRecord<T>> {
    checkOptions("follow", options);
    const shared = endsWorkWithItsRequest() ? new SharedTail(this.#cluster) : this.#sharedTail;
    return shared.follow(stream, options);
  }

  /**
   * Yields the changes of every stream whose name begins with `prefix`, and waits for more. It
   * resumes by itself after a failure, and misses nothing.
   */
  feed<T = unknown>(prefix: string, options: FeedOptions = {}): AsyncGenerator<Change<T>> {
    checkOptions("feed", options);
    return feed(this.#cluster, prefix, options);
  }

  /**
   * Like `feed`, for this worker's share of the streams, from the position that its group has saved.
   * A change comes again, to some worker, until it is committed, and may do so after a takeover.
   */
  work<T = unknown>(prefix: string, options: WorkOptions): Work<T> {
    checkOptions("work", options);
    return work(this.#cluster, prefix, options);
  }

  /**
   * Like `work`, but gives `handle` the changes in batches, and commits each batch once `handle` has
   * resolved. It goes on until `handle` rejects, or the signal is aborted.
   */
  workInBatches<T = unknown>(
    prefix: string,
    options: BatchOptions,
    handle: (changes: Change<T>[]) => unknown,
  ): Promise<void> {
    checkOptions("workInBatches", options);
    return workInBatches(this.#cluster, prefix, options, handle);
  }

  /** How far behind the workers of `group` are, which follow `prefix`. */
  async groupStatus(prefix: string, options: { group: string }): Promise<GroupStatus> {
    checkOptions("groupStatus", options);
    return groupStatus(this.#cluster, prefix, options.group);
  }

  /** Ends a stream for good. Records that a producer has not yet stored are refused. */
  async close(stream: string): Promise<void> {
    await sendDestructive(this.#cluster, "close", { stream });
  }

  /** Drops the records `before` a position. */
  async trim(stream: string, { before }: { before: Position }): Promise<void> {
    await sendDestructive(this.#cluster, "trim", { stream, before });
  }

  /** Deletes a stream. It is no error if there is none. */
  async delete(stream: string): Promise<void> {
    await sendDestructive(this.#cluster, "delete", { stream }).catch((error) => {
      if (!hasCode(error, "not_found", "gone")) throw error;
    });
  }
}

function toInfo(name: string, description: Description): StreamInfo {
  const { id, first, next, closed, expires_at: expiresAt } = description;
  return {
    name,
    id,
    first,
    next,
    nextOffset: description.next_offset,
    closed,
    bytes: description.bytes,
    changedMs: description.changed_ms,
    contentType: description.content_type,
    ttlSeconds: description.ttl,
    expiresAt: expiresAt === undefined ? undefined : new Date(expiresAt),
    retentionSeconds: description.retention,
  };
}
