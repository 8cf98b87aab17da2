// The change feed: every stream under a prefix, followed from a position.

import type { Cluster, NodeRequest } from "./cluster.js";
import { type ErrorFields, FreshetError, hasCode } from "./error.js";
import { Executor } from "./executor.js";
import type { Meta } from "./info.js";
import { info } from "./operations.js";
import { decodeRecords, type PageRecords, type StreamRecord } from "./records.js";
import { resumingLines } from "./tail.js";

/** News of one stream. Several changes may be joined into one. */
export interface Change<T = unknown> {
  stream: string;
  /** Differs between two streams that had the same name. */
  id: string;
  /** The number that the stream's next record will get. */
  next: number;
  /** `next` as an offset, with which a read or a trim reaches no later stream of the name. */
  nextOffset: string;
  closed: boolean;
  deleted: boolean;
  /** When the stream's deletion was undone, if the change begins with that. Its records then begin anew. */
  undeletedMs?: number;
  records: StreamRecord<T>[];
}

/** All of a stream's metadata, after one or more changes to it. */
export interface ChangedMeta {
  stream: string;
  id: string;
  meta: Meta;
}

export interface ChangeOptions {
  /** `"start"`, the default, for every stream that exists; `"now"`; or a saved position. */
  from?: "start" | "now" | (string & {});
  /** With `false`, changes come without their records. */
  records?: boolean;
  // Off because it costs the cluster a look-up of each stream. Turn it on if a record has an effect
  // that must not be repeated, such as a mail. See `journal/bugs/bug-537-outbox-after-a-restore.md`.
  /** With `true`, each record has a `key`. */
  keys?: boolean;
  /** Called between changes with metadata that has changed. A repeat can go back, but ends on the latest. */
  onMeta?: (change: ChangedMeta) => unknown;
  // Lets a follower resume after a long absence. Off because a mirror would keep erased streams.
  // Give it if the caller can find those. See `journal/bugs/bug-242-forgotten-deletions.md`.
  /**
   * Called if the position is so old that some deletions are no longer known: compare what you hold
   * with a listing then. Without it, the feed fails with `deletions_forgotten`.
   */
  onDeletionsForgotten?: () => unknown;
  signal?: AbortSignal;
}

export interface FeedOptions extends ChangeOptions {
  /** With `false`, the feed ends once it has caught up. */
  live?: boolean;
  /** Called about once a second, between changes, with a position that may be saved. */
  onPosition?: (position: string) => unknown;
}

interface FeedLine {
  change?: Omit<Change, "records" | "nextOffset"> &
    Partial<PageRecords> & { keys?: string[]; undeleted_ms?: number };
  metadata?: ChangedMeta;
  position?: string;
  up_to_date?: boolean;
  warning?: { code: string; message: string };
  error?: ErrorFields;
}

interface SeenChange extends Pick<Change, "id" | "next" | "closed" | "undeletedMs"> {
  /** The timestamp of the record before `next`, or `Infinity` if the feed has not given that record. */
  lastMs: number;
  /** Whether the stream's deletion is known to be undone, though the feed has yet to say so. */
  isUndone?: boolean;
}

/** The most changes between two calls of `onPosition`, each of which may be a write. */
const CHANGES_PER_SAVED_POSITION = 256;
/** The entries in one generation of a `RepeatFilter`, which has two. A stream takes one or two. */
const FILTER_ENTRIES = 200_000;
/** Begins the position of a worker's retries. That feed has only parked changes, and tells of no undeletion. */
const RETRY_MARK = "retry.";

/** Drops what a feed repeats after a failure, for the streams that have changed most recently. */
export class RepeatFilter {
  // By name, the last change that was let through. By ID and name, what was last given of a deleted stream.
  #recent = new Map<string, SeenChange>();
  #older = new Map<string, SeenChange>();

  /**
   * What is new in the change, if anything is. A repeat can go back to a stream that had the name earlier,
   * and was never seen. The later stream is then given again, or the earlier would have the last word.
   */
  news<T>(change: Change<T>): Change<T> | undefined {
    const { stream, id, next, closed, deleted } = change;
    const deletion = `${id}\n${stream}`;
    const seen = this.#get(deletion) ?? this.#get(stream);
    const last = change.records.at(-1);
    let lastMs = last?.seq === next - 1 ? last.timestampMs : Infinity;
    if (seen?.id === id) {
      // Timestamps never fall within a stream, so a newer record under an old number is no repeat.
      if (change.records.some((it) => it.seq < seen.next && it.timestampMs > seen.lastMs)) {
        throw rolledBack(stream);
      }
      if (next === seen.next) lastMs = seen.lastMs;
      if (!this.hasNews(change)) return undefined;
      change.records = change.records.filter((record) => record.seq >= seen.next);
    }
    if (this.#recent.size >= FILTER_ENTRIES) {
      this.#older = this.#recent;
      this.#recent = new Map();
    }
    const undeletedMs = change.undeletedMs ?? (seen?.id === id ? seen.undeletedMs : undefined);
    this.#recent.set(stream, { id, next, closed, lastMs, ...(undeletedMs && { undeletedMs }) });
    if (deleted) this.#recent.set(deletion, seen?.id === id ? seen : { id, next, closed, lastMs });
    return change;
  }

  /** Forgets what was given of a stream that has come back, unless the change only repeats that. */
  noteUndeletion({ stream, id, undeletedMs }: Change): void {
    if (undeletedMs === undefined) return;
    const deletion = `${id}\n${stream}`;
    if (!this.#get(deletion) && this.#get(stream)?.undeletedMs === undeletedMs) return;
    for (const generation of [this.#recent, this.#older]) {
      generation.delete(deletion);
      generation.delete(stream);
    }
  }

  /** Notes an undeletion that the feed has yet to reach. */
  expectUndeletion({ stream, id }: Pick<Change, "stream" | "id">): void {
    const deletion = `${id}\n${stream}`;
    const seen = this.#get(deletion);
    if (seen) seen.isUndone = true;
  }

  hasNews({ stream, id, next, closed, deleted }: Omit<Change, "records" | "nextOffset">): boolean {
    if (this.#get(`${id}\n${stream}`)) return false;
    const seen = this.#get(stream);
    return seen?.id !== id || deleted || next > seen.next || (closed && !seen.closed);
  }

  /** Whether metadata is of a stream that has been given as deleted, or as replaced. */
  isOutdated({ stream, id }: ChangedMeta): boolean {
    return this.#get(`${id}\n${stream}`) !== undefined || (this.#get(stream)?.id ?? id) !== id;
  }

  /** Whether the change goes beyond all that was given of a stream before a deletion that is not known to be undone. */
  outgrowsDeletion({ stream, id, next, closed, deleted }: Change): boolean {
    const seen = this.#get(`${id}\n${stream}`);
    if (!seen || seen.isUndone || deleted) return false;
    return next > seen.next || (closed && !seen.closed);
  }

  #get(key: string): SeenChange | undefined {
    return this.#recent.get(key) ?? this.#older.get(key);
  }
}

export async function* feed<T>(
  cluster: Cluster,
  prefix: string,
  options: FeedOptions,
): AsyncGenerator<Change<T>> {
  const limit = options.onPosition && CHANGES_PER_SAVED_POSITION;
  for await (const event of feedEvents<T>(cluster, prefix, options, new RepeatFilter(), limit)) {
    if (typeof event === "string") await options.onPosition?.(event);
    else yield event;
  }
}

/** Yields a feed's changes and positions. After a failure it resumes at the last position. */
export async function* feedEvents<T>(
  cluster: Cluster,
  prefix: string,
  options: FeedOptions,
  filter: RepeatFilter,
  limit: number | undefined,
): AsyncGenerator<Change<T> | string> {
  const { records = true, keys, onMeta, live = true, signal } = options;
  const query = [keys && "keys=true", onMeta && "meta=true"].filter(Boolean).join("&");
  let from = options.from;
  const request = (): NodeRequest => {
    const body = JSON.stringify({ prefix, from, records, live, limit });
    return { method: "POST", path: query ? `/v1/feed?${query}` : "/v1/feed", body, signal };
  };
  const isProgress = ({ change, position }: FeedLine) =>
    change ? filter.hasNews(change) : position !== undefined && position !== from;
  for await (const line of resumingLines(cluster, request, isProgress)) {
    if (line.error) throw new FreshetError(line.error);
    if (line.change) {
      const decoded = decodeChange<T>(line.change);
      if (keys) addKeys(decoded, line.change.keys);
      filter.noteUndeletion(decoded);
      if (await showsRollback(cluster, { prefix, from, signal }, filter, decoded)) {
        throw rolledBack(decoded.stream);
      }
      const change = filter.news(decoded);
      if (change) yield change;
    } else if (line.metadata) {
      if (!filter.isOutdated(line.metadata)) await onMeta?.(line.metadata);
    } else if (line.position !== undefined) {
      from = line.position;
      yield from;
      if (line.up_to_date && !live) return;
    } else if (line.warning?.code === "deletions_forgotten") {
      const message = `${line.warning.message}; give onDeletionsForgotten to go on`;
      if (!options.onDeletionsForgotten)
        throw new FreshetError({ code: "deletions_forgotten", message });
      await options.onDeletionsForgotten();
    }
  }
}

/**
 * Whether the change is of a stream that has outlived its deletion without an undeletion.
 *
 * A repeat can have records that were first joined into the deletion, and the deletion may have been undone
 * since. The rest of the feed then says so. This looks ahead for that, in a second feed from the same position.
 */
async function showsRollback(
  cluster: Cluster,
  { prefix, from, signal }: { prefix: string; from?: string; signal?: AbortSignal },
  filter: RepeatFilter,
  suspect: Change,
): Promise<boolean> {
  if (!filter.outgrowsDeletion(suspect) || from?.startsWith(RETRY_MARK)) return false;
  if (!(await exists(cluster, suspect))) return false;
  const request = (): NodeRequest => {
    const body = JSON.stringify({ prefix, from, records: false, live: false });
    return { method: "POST", path: "/v1/feed", body, signal };
  };
  const isProgress = ({ position }: FeedLine) => position !== undefined && position !== from;
  let isLive = true;
  for await (const line of resumingLines(cluster, request, isProgress)) {
    if (line.error) throw new FreshetError(line.error);
    const { change } = line;
    if (change?.undeleted_ms) filter.expectUndeletion(change);
    if (change?.stream === suspect.stream) isLive = change.id === suspect.id && !change.deleted;
    if (line.up_to_date) break;
    from = line.position ?? from;
  }
  return isLive && filter.outgrowsDeletion(suspect);
}

async function exists(cluster: Cluster, { stream, id }: Change): Promise<boolean> {
  try {
    return (await new Executor(cluster).one(info(stream))).id === id;
  } catch (error) {
    if (hasCode(error, "not_found", "gone", "forbidden")) return false;
    throw error;
  }
}

function rolledBack(stream: string): FreshetError {
  const message = `${stream} has other records than the feed gave, so the cluster has been put back to an earlier state; follow it from the start`;
  return new FreshetError({ code: "rolled_back", message });
}

function addKeys({ records }: Change, keys: string[] = []): void {
  if (keys.length !== records.length) {
    const message = "this node gives no keys; upgrade the cluster";
    throw new FreshetError({ code: "invalid", message });
  }
  records.forEach((record, index) => (record.key = keys[index]!));
}

function decodeChange<T>(fields: NonNullable<FeedLine["change"]>): Change<T> {
  const { stream, id, next, closed, deleted } = fields;
  const records = fields.first === undefined ? [] : decodeRecords<T>(stream, fields as PageRecords);
  const change = { stream, id, next, nextOffset: fields.next_offset!, closed, deleted, records };
  return fields.undeleted_ms ? { ...change, undeletedMs: fields.undeleted_ms } : change;
}
