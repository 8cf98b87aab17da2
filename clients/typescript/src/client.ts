// The client: the calls on one stream, listing, and the way to producers, tails and feeds.

import { lastDeletionOf } from "./batch.js";
import { Claim } from "./claim.js";
import { type ClientOptions, Cluster, LAST_DELETION_HEADER } from "./cluster.js";
import { Dispatchers, type ProducerOptions } from "./dispatcher.js";
import { erase, type Erased, erasePrefix } from "./erasure.js";
import { type FreshetError, hasCode } from "./error.js";
import { Executor } from "./executor.js";
import { type Change, feed, type FeedOptions } from "./feed.js";
import type { StreamInfo } from "./info.js";
import * as operations from "./operations.js";
import type { AppendResult, AtomicAppendOptions, MetaChange, Operation } from "./operations.js";
import { checkOptions, type NoOptions } from "./options.js";
import { Producer } from "./producer.js";
import { page, type PageRange, read, type ReadRange, type RecordPage } from "./read.js";
import {
  ANY_STREAM,
  offsetAt,
  type Position,
  type SettingsChange,
  streamPath,
  type StreamRecord,
  type StreamSettings,
} from "./records.js";
import { endsWorkWithItsRequest, hasFewConnections } from "./runtime.js";
import { SharedTail } from "./shared-tail.js";
import { type ReadOptions, tail, type TailOptions, type TailSource } from "./tail.js";
import {
  latest,
  type LatestOptions,
  list,
  type ListOptions,
  ViewCopy,
  type ViewedStream,
  type WatchOptions,
} from "./view.js";
import {
  type BatchOptions,
  groupStatus,
  type GroupStatus,
  park,
  type ParkOptions,
  type Work,
  work,
  workInBatches,
  type WorkOptions,
} from "./worker.js";

/** The items of `Freshet.batch`. Each is like the method of its name, and `read` is like `page`. */
export type BatchItem =
  | { append: { stream: string; records: readonly unknown[] } & AtomicAppendOptions }
  | { create: { stream: string } & StreamSettings & MetaChange }
  | { configure: { stream: string } & SettingsChange & MetaChange }
  | { read: { stream: string } & PageRange }
  | { info: { stream: string } }
  | { close: { stream: string } }
  | { trim: { stream: string; before: Position } }
  | { delete: { stream: string } };

export type BatchResult<Item> =
  | FreshetError
  | (Item extends { append: object }
      ? AppendResult
      : Item extends { read: object }
        ? RecordPage
        : Item extends { create: object } | { configure: object } | { info: object }
          ? StreamInfo
          : undefined);

/** A client for one cluster. It holds no connection of its own, so there is nothing to close. */
export class Freshet {
  readonly #cluster: Cluster;
  readonly #executor: Executor;
  readonly #dispatchers: Dispatchers;
  readonly #sharedTail: SharedTail;

  constructor(options: ClientOptions) {
    checkOptions("Freshet", options);
    this.#cluster = new Cluster(options);
    this.#executor = new Executor(this.#cluster);
    this.#dispatchers = new Dispatchers(this.#cluster);
    this.#sharedTail = new SharedTail(this.#cluster);
  }

  /** @internal */
  get cluster(): Cluster {
    return this.#cluster;
  }

  /** Creates a stream. It is no error if the stream exists with the same settings. */
  async create(stream: string, settings: StreamSettings & MetaChange = {}): Promise<StreamInfo> {
    checkOptions("create", settings);
    return this.#executor.one(operations.create(stream, settings));
  }

  /** Changes a stream's expiry, retention or metadata. A setting needs the right to trim, and an expiry also to delete. */
  async configure(stream: string, change: SettingsChange & MetaChange): Promise<StreamInfo> {
    checkOptions("configure", change);
    return this.#executor.one(operations.configure(stream, change));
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
      [LAST_DELETION_HEADER]: await lastDeletionOf(this.#cluster, stream),
    };
    if (before !== undefined) {
      headers["stream-fork-offset"] =
        typeof before === "string" ? before : offsetAt(before, ANY_STREAM);
    }
    await this.#cluster.callWithRetries({
      method: "PUT",
      path: streamPath(stream),
      headers,
      effect: "idempotent",
    });
  }

  async info(stream: string): Promise<StreamInfo> {
    return this.#executor.one(operations.info(stream));
  }

  /** Yields the streams whose names begin with `prefix`, in the order of their names. */
  list<T = unknown>(prefix = "", options: ListOptions = {}): AsyncGenerator<ViewedStream<T>> {
    checkOptions("list", options);
    return list(this.#cluster, prefix, options);
  }

  /** The streams under `prefix` that have changed last, newest first. The prefix may have 20,000 streams. */
  async latest<T = unknown>(
    prefix: string,
    options: LatestOptions = {},
  ): Promise<ViewedStream<T>[]> {
    checkOptions("latest", options);
    return latest(this.#cluster, prefix, options);
  }

  /**
   * Yields what `latest` gives: at once, and again whenever it differs. The prefix must end in `/` or `:`.
   * It goes on through another node when one fails.
   */
  watch<T = unknown>(
    prefix: string,
    options: WatchOptions = {},
  ): AsyncGenerator<ViewedStream<T>[]> {
    checkOptions("watch", options);
    const mustShare = hasFewConnections(this.#cluster.router.route().url);
    const shared = mustShare ? this.#sharedTail : new SharedTail(this.#cluster);
    return shared.watch(new ViewCopy(prefix, options), options.signal);
  }

  /**
   * Makes a producer, which is cheap: those with the same options share their calls and their buffer.
   * A failure stays with its producer, so make one for each request or job.
   */
  producer<T = unknown>(options: ProducerOptions = {}): Producer<T> {
    checkOptions("producer", options);
    return new Producer(this.#dispatchers.get(options), this);
  }

  /**
   * Stores records together or not at all, and once, however often it has to try. With `ifNext` it stores
   * them only if the stream ends there. For many records without a condition, a producer is far cheaper.
   */
  async append<T = unknown>(
    stream: string,
    records: readonly T[],
    options: AtomicAppendOptions = {},
  ): Promise<AppendResult> {
    checkOptions("append", options);
    return this.#executor.one(new operations.AtomicAppend(stream, records, options));
  }

  /**
   * Makes the caller the stream's one writer: from now on, the appends of every earlier claim are refused.
   * Appends that are made without a claim are not. With `create`, a stream that is missing is made first.
   */
  async claim<T = unknown>(stream: string, options: ProducerOptions = {}): Promise<Claim<T>> {
    checkOptions("claim", options);
    const { create, lingerMs, maxInFlight, slowCallMs, bufferBytes } = options;
    const [info, opening] = await this.#executor
      .one(operations.claim(stream))
      .catch(async (error) => {
        if (!create || !hasCode(error, "not_found")) throw error;
        // A stream that a rival has just made with other settings will do.
        await this.#executor.all([operations.create(stream, options)]).then(([made]) => {
          if (made instanceof Error && !hasCode(made, "exists")) throw made;
        });
        return this.#executor.one(operations.claim(stream));
      });
    const { contentType } = info;
    const dispatcher = this.#dispatchers.get({
      contentType,
      lingerMs,
      maxInFlight,
      slowCallMs,
      bufferBytes,
    });
    const producer = new Producer<T>(dispatcher, this, dispatcher.claimedQueue(stream, opening));
    return new Claim(info, opening.epoch, producer);
  }

  /**
   * Does many items in few calls, and resolves to each one's result or its `FreshetError`, in order. Nothing
   * is atomic. One stream's items are done in order, and none is sent behind a change that ends `unknown`.
   */
  async batch<const Items extends readonly BatchItem[]>(
    items: Items,
  ): Promise<{ -readonly [Place in keyof Items]: BatchResult<Items[Place]> }> {
    return this.#executor.all(Array.from(items, toOperation)) as never;
  }

  /** Yields the records of a range, newest first if `backwards`. By default it ends when it has caught up. */
  read<T = unknown>(
    stream: string,
    options: ReadRange & ReadOptions = {},
  ): AsyncGenerator<StreamRecord<T>> {
    checkOptions("read", options);
    return read(this.#cluster, stream, options);
  }

  /** Reads one page of a range, in one request: its oldest part, or its newest if `backwards`. */
  async page<T = unknown>(
    stream: string,
    options: PageRange & ReadOptions = {},
  ): Promise<RecordPage<T>> {
    checkOptions("page", options);
    return this.#executor.one(page<T>(stream, options), options.signal);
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

  /**
   * Sets aside a change that a worker of `group` keeps failing at, so that the worker can commit it and go on.
   * `freshet group retry` gives it to the workers again.
   */
  async park(prefix: string, change: Change, options: ParkOptions): Promise<void> {
    checkOptions("park", { ...options, reason: undefined });
    await park(this.#cluster, prefix, change, options);
  }

  /** How far behind the workers of `group` are, which follow `prefix`. */
  async groupStatus(prefix: string, options: { group: string }): Promise<GroupStatus> {
    checkOptions("groupStatus", options);
    return groupStatus(this.#cluster, prefix, options.group);
  }

  /** Ends a stream for good. Records that a producer has not yet stored are refused. */
  async close(stream: string, options: NoOptions = {}): Promise<void> {
    checkOptions("close", options);
    await this.#executor.one(operations.close(stream));
  }

  /** Drops the records `before` a position. */
  async trim(stream: string, options: { before: Position }): Promise<void> {
    checkOptions("trim", options);
    await this.#executor.one(operations.trim(stream, options.before));
  }

  /** Deletes a stream. It is no error if there is none. */
  async delete(stream: string, options: NoOptions = {}): Promise<void> {
    checkOptions("delete", options);
    await this.#executor.one(operations.remove(stream));
  }

  /** Deletes a stream together with its forks, and theirs, whatever their names. */
  async erase(stream: string, options: NoOptions = {}): Promise<Erased> {
    checkOptions("erase", options);
    return erase(this.#cluster, stream);
  }

  /** Erases every stream under a prefix of whole segments, such as `users/42/`. Stop their writers first. */
  async erasePrefix(prefix: string, options: NoOptions = {}): Promise<Erased> {
    checkOptions("erase", options);
    return erasePrefix(this.#cluster, prefix);
  }
}

function toOperation(item: BatchItem): Operation {
  const [kind, ...others] = Object.keys(item);
  const { stream, ...fields } = (Object.values(item)[0] ?? {}) as {
    stream: string;
    records: unknown[];
    before: Position;
  };
  const checked = (taker: Parameters<typeof checkOptions>[0], options: object = fields) => {
    checkOptions(taker, options);
    return options;
  };
  switch (others.length === 0 && kind) {
    case "append": {
      const { records, ...options } = fields;
      return new operations.AtomicAppend(stream, records, checked("append", options));
    }
    case "create":
      return operations.create(stream, checked("create"));
    case "configure":
      return operations.configure(stream, checked("configure"));
    case "read":
      return page(stream, checked("a batch's read"));
    case "trim":
      checked("trim");
      return operations.trim(stream, fields.before);
    case "info":
    case "close":
    case "delete":
      checked("this item");
      return operations[kind === "delete" ? "remove" : (kind as "info" | "close")](stream);
  }
  throw new TypeError(
    "give each item one of append, create, configure, read, info, close, trim and delete",
  );
}
