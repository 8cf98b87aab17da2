// One tail for all the streams that a client follows, to which streams are added and from which they are removed.
//
// A follower reads by itself until it has caught up, and only then joins the tail. It goes back to reading
// whenever the tail has anything but its next records: an error, the stream's end, or more than it has room for.
// So each follower learns its own stream's fate from its own read, and none holds up another.
//
// Live views can share the request too. Each new request lists them again, so only a browser that is short of
// connections has them share one with its followers.

import type { Cluster } from "./cluster.js";
import { FreshetError, hasCode, isTransient } from "./error.js";
import { copyOf } from "./json.js";
import { readPages } from "./read.js";
import { offsetAt, type Page, type StreamRecord } from "./records.js";
import { type ReadOptions, tail } from "./tail.js";
import { FOLLOWER_TOUCH_EVERY_MS, TAIL_REMOVAL_DELAY_MS, TAIL_REOPEN_PAUSE_MS } from "./timing.js";
import type { ViewCopy, ViewedStream, ViewLine } from "./view.js";

/** The most records that wait for one follower. */
const MAX_WAITING_RECORDS = 1024;
/** The most streams and views that a node takes in one tail. */
const MAX_STREAMS = 10_000;
const MAX_VIEWS = 100;

/** A follower that has caught up, and gets its records from the tail. */
interface Follower {
  readonly stream: string;
  /** The offset of the first record that the tail has yet to give it. */
  from: string;
  readonly waiting: StreamRecord[];
  /** Once it is set the tail gives it nothing more, and it is to read on, or to fail with the `error`. */
  dismissal?: { error?: unknown };
  wake(): void;
}

/** The reader of a live view. One that is slow gets only the latest copy. */
interface Viewer {
  readonly copy: ViewCopy;
  hasHadLine: boolean;
  /** Once it is set the request gives it nothing more. */
  dismissal?: ViewDismissal;
  wake(): void;
}

interface ViewDismissal {
  error: unknown;
  /** Whether another part of the request may be to blame. */
  mayBeOthers?: boolean;
}

export class SharedTail {
  readonly #cluster: Cluster;
  readonly #followers = new Map<string, Set<Follower>>();
  readonly #viewers = new Set<Viewer>();
  /** The request that is open, with the offset that it has reached in each of its streams. */
  #request: { offsets: Map<string, string>; abort: AbortController; isNew: boolean } | undefined;
  #removalTimer: ReturnType<typeof setTimeout> | undefined;
  #isAdditionDue = false;
  /** Takes the views that this request has no room for. */
  #overflow: SharedTail | undefined;

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  async *follow<T>(stream: string, options: ReadOptions): AsyncGenerator<StreamRecord<T>> {
    const { signal } = options;
    const sinceMs = options.since ? new Date(options.since).getTime() : 0;
    const isWanted = ({ timestampMs }: StreamRecord) => timestampMs >= sinceMs;
    // Only a tailed stream does not expire. So a follower that is outside the tail keeps using its stream.
    let touchedAt = performance.now();
    const keepAlive = () => {
      if (performance.now() - touchedAt < FOLLOWER_TOUCH_EVERY_MS) return;
      touchedAt = Infinity;
      const end = () => (touchedAt = performance.now());
      void readPages(this.#cluster, stream, { last: 0, signal }).next().then(end, end);
    };
    for (let start = options; ;) {
      let end!: Page;
      for await (const { page, records } of readPages<T>(this.#cluster, stream, start)) {
        end = page;
        for (const record of records.filter(isWanted)) {
          keepAlive();
          yield record;
        }
      }
      if (end.closed) return;

      const follower: Follower = { stream, from: end.next_offset, waiting: [], wake() {} };
      const wake = () => follower.wake();
      this.#add(follower);
      signal?.addEventListener("abort", wake);
      try {
        for (;;) {
          signal?.throwIfAborted();
          const record = follower.waiting.shift();
          if (record && follower.dismissal) keepAlive();
          if (record && isWanted(record)) yield record as StreamRecord<T>;
          if (record) continue;
          if (follower.dismissal) break;
          await new Promise<void>((resolve) => (follower.wake = resolve));
        }
      } finally {
        signal?.removeEventListener("abort", wake);
        this.#remove(follower);
      }
      if ("error" in follower.dismissal) throw follower.dismissal.error;
      start = { from: follower.from, signal };
    }
  }

  async *watch<T>(copy: ViewCopy, signal?: AbortSignal): AsyncGenerator<ViewedStream<T>[]> {
    for (let backoff = this.#cluster.backoff(); ;) {
      if (this.#viewers.size === MAX_VIEWS) {
        return yield* (this.#overflow ??= new SharedTail(this.#cluster)).watch(copy, signal);
      }
      const viewer: Viewer = { copy, hasHadLine: false, wake() {} };
      const { error, mayBeOthers } = yield* this.#view<T>(viewer, signal);
      if (!mayBeOthers) throw error;
      await this.#tryAlone(copy, signal);
      if (viewer.hasHadLine) backoff = this.#cluster.backoff();
      else if (!(await backoff.pause(signal))) throw error;
    }
  }

  /** Yields a viewer's copies until it is dismissed. */
  async *#view<T>(
    viewer: Viewer,
    signal?: AbortSignal,
  ): AsyncGenerator<ViewedStream<T>[], ViewDismissal> {
    const wake = () => viewer.wake();
    this.#viewers.add(viewer);
    this.#reopenSoon();
    signal?.addEventListener("abort", wake);
    try {
      for (;;) {
        signal?.throwIfAborted();
        const streams = viewer.copy.take<T>();
        if (streams) yield streams;
        else if (viewer.dismissal) return viewer.dismissal;
        else await new Promise<void>((resolve) => (viewer.wake = resolve));
      }
    } finally {
      signal?.removeEventListener("abort", wake);
      if (this.#viewers.delete(viewer)) this.#shrink();
    }
  }

  /** Throws if a node refuses this view by itself. The request ends with its head, so it holds no connection. */
  async #tryAlone({ query }: ViewCopy, signal?: AbortSignal): Promise<void> {
    const trial = new AbortController();
    const end = () => trial.abort();
    signal?.throwIfAborted();
    signal?.addEventListener("abort", end);
    try {
      await tail(this.#cluster, [], { signal: trial.signal }, end, {
        queries: [query],
        onLine() {},
      }).next();
    } catch (error) {
      if (!trial.signal.aborted) throw error;
    } finally {
      signal?.removeEventListener("abort", end);
    }
  }

  #add(follower: Follower): void {
    // A request has each name once, so those who follow another stream of the name read again.
    const sameName = [...(this.#followers.get(follower.stream) ?? [])];
    this.#dismiss(sameName.filter(({ from }) => !areOfOneStream(from, follower.from)));
    const others = this.#followers.get(follower.stream);
    if (!others && this.#followers.size === MAX_STREAMS) {
      throw new RangeError(`a client follows at most ${MAX_STREAMS} streams; use another client`);
    }
    this.#followers.set(follower.stream, (others ?? new Set()).add(follower));
    if (this.#request?.offsets.get(follower.stream) !== follower.from) this.#reopenSoon();
  }

  #reopenSoon(): void {
    if (this.#isAdditionDue) return;
    this.#isAdditionDue = true;
    // Followers that join together share the request.
    setTimeout(() => this.#isAdditionDue && !this.#request?.isNew && this.#reopen());
  }

  #remove(follower: Follower): void {
    const others = this.#followers.get(follower.stream);
    if (!others?.delete(follower) || others.size > 0) return;
    this.#followers.delete(follower.stream);
    // The stream must leave the request in the end, since a tailed stream does not expire.
    if (this.#isUnused || this.#request?.offsets.has(follower.stream)) this.#shrink();
  }

  get #isUnused(): boolean {
    return this.#followers.size + this.#viewers.size === 0;
  }

  #shrink(): void {
    if (this.#isUnused) this.#reopen();
    else this.#removalTimer ??= setTimeout(() => this.#reopen(), TAIL_REMOVAL_DELAY_MS);
  }

  #dismissViewers(viewers: Viewer[], dismissal: ViewDismissal): void {
    for (const viewer of viewers) {
      viewer.dismissal = dismissal;
      if (this.#viewers.delete(viewer)) this.#shrink();
      viewer.wake();
    }
  }

  #dismiss(followers: Iterable<Follower> = [], dismissal: { error?: unknown } = {}): void {
    for (const follower of [...followers]) {
      follower.dismissal = dismissal;
      this.#remove(follower);
      follower.wake();
    }
  }

  /** Replaces the request with one for the present followers, from the offset of each stream's hindmost. */
  #reopen(): void {
    clearTimeout(this.#removalTimer);
    this.#removalTimer = undefined;
    this.#isAdditionDue = false;
    this.#request?.abort.abort();
    this.#request = undefined;
    if (this.#isUnused) return;

    const offsets = new Map<string, string>();
    for (const [stream, followers] of this.#followers) {
      offsets.set(stream, Array.from(followers, ({ from }) => from).sort()[0]!);
    }
    const request = { offsets, abort: new AbortController(), isNew: true };
    this.#request = request;
    // Additions wait until the request has had time to deliver, so a run of them cannot starve it.
    const mature = () => {
      request.isNew = false;
      if (this.#request === request && this.#isAdditionDue) this.#reopen();
    };
    const onResponse = () => void setTimeout(mature, TAIL_REOPEN_PAUSE_MS);
    void this.#deliver(offsets, request.abort.signal, onResponse);
  }

  async #deliver(offsets: Map<string, string>, signal: AbortSignal, onResponse: () => void) {
    const sources = Array.from(offsets, ([stream, from]) => ({ stream, from }));
    const onEnd = (stream: string) => {
      offsets.delete(stream);
      if (!signal.aborted) this.#dismiss(this.#followers.get(stream));
    };
    const viewers = [...this.#viewers];
    const onLine = (line: ViewLine, text: string) => {
      const viewer = viewers[line.view]!;
      if (signal.aborted || !this.#viewers.has(viewer)) return;
      if (line.error)
        return this.#dismissViewers([viewer], { error: new FreshetError(line.error) });
      viewer.copy.apply(line, text);
      viewer.hasHadLine = true;
      viewer.wake();
    };
    const views = { queries: viewers.map(({ copy }) => copy.query), onLine };
    try {
      const records = tail(this.#cluster, sources, { signal, onEnd }, onResponse, views);
      for await (const record of records) {
        if (signal.aborted) return;
        offsets.set(record.stream, record.nextOffset);
        for (const follower of this.#followers.get(record.stream) ?? [])
          this.#give(follower, record);
      }
    } catch (error) {
      if (signal.aborted) return;
      // A renewed token may allow only some of the streams, and their reads will tell which.
      // One bad view has the whole request refused, and each view's own request will tell which.
      const isOwnError = isTransient(error) || viewers.length === 0;
      const dismissal = isOwnError && !hasCode(error, "forbidden") ? { error } : {};
      const isAlone = sources.length === 0 && viewers.length === 1 && this.#viewers.size === 1;
      this.#dismissViewers([...this.#viewers], {
        error,
        mayBeOthers: !isAlone && !("error" in dismissal),
      });
      this.#dismiss(
        [...this.#followers.values()].flatMap((it) => [...it]),
        dismissal,
      );
    }
  }

  #give(follower: Follower, record: StreamRecord): void {
    const isOfOtherStream = !areOfOneStream(follower.from, record.nextOffset);
    if (isOfOtherStream || follower.waiting.length === MAX_WAITING_RECORDS) {
      this.#dismiss([follower]);
    } else if (follower.from === offsetAt(record.seq, record.nextOffset)) {
      follower.from = record.nextOffset;
      // Each follower gets a value of its own, as it would from a read.
      const isShared = this.#followers.get(follower.stream)!.size > 1;
      follower.waiting.push(isShared ? copyOf(record) : record);
      follower.wake();
    }
  }
}

function areOfOneStream(offset: string, other: string): boolean {
  return offsetAt(0, offset) === offsetAt(0, other);
}
