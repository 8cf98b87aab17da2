// The change feed: every stream under a prefix, followed from a position.

import type { Cluster, NodeRequest } from "./cluster.js";
import { type ErrorFields, FreshetError, hasCode } from "./error.js";
import { Executor } from "./executor.js";
import type { Description, Meta } from "./info.js";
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

/** A change as a node sends it. */
interface ChangeFields
  extends Omit<Change, "records" | "nextOffset" | "undeletedMs">, Partial<PageRecords> {
  keys?: string[];
  undeleted_ms?: number;
  deleted_ms?: number;
}

interface FeedLine {
  change?: ChangeFields;
  metadata?: ChangedMeta;
  position?: string;
  up_to_date?: boolean;
  warning?: { code: string; message: string };
  error?: ErrorFields;
}

/**
 * What has been given of one life of a stream. A life lasts from the stream's creation, or from the undo of a
 * deletion, until the next deletion. The times of those events tell the lives of one ID apart.
 */
interface GivenLife extends Pick<Change, "id" | "next" | "closed" | "deleted" | "undeletedMs"> {
  deletedMs?: number;
  /** The timestamp of the record before `next`, or `Infinity` if the feed has not given that record. */
  lastMs: number;
}

/** The most changes between two calls of `onPosition`, each of which may be a write. */
const CHANGES_PER_SAVED_POSITION = 256;
/** The entries in one generation of a `RepeatFilter`, which has two. A stream takes one or two. */
const FILTER_ENTRIES = 200_000;
/** Begins the position of a worker's retries, which are out of the feed's order. */
const RETRY_MARK = "retry.";

/** Drops what a feed repeats after a failure, for the streams that have changed most recently. */
export class RepeatFilter {
  // By name, the life of the last change that was let through. By ID and name, a life that has ended.
  #recent = new Map<string, GivenLife>();
  #older = new Map<string, GivenLife>();

  /**
   * What is new in the change, if anything is. A repeat can go back to a stream that had the name earlier,
   * and was never seen. The later stream is then given again, or the earlier would have the last word.
   */
  news<T>(fields: ChangeFields, change: Change<T>): Change<T> | undefined {
    const { stream, id, next, closed, deleted } = change;
    const given = this.#lifeOf(fields);
    // Timestamps never fall within a stream, so a newer record under an old number is no repeat.
    if (
      given &&
      change.records.some((it) => it.seq < given.next && it.timestampMs > given.lastMs)
    ) {
      throw rolledBack(stream);
    }
    if (!this.hasNews(fields)) return undefined;
    if (this.#recent.size >= FILTER_ENTRIES) {
      this.#older = this.#recent;
      this.#recent = new Map();
    }
    const last = change.records.at(-1);
    let lastMs = last?.seq === next - 1 ? last.timestampMs : Infinity;
    if (next === given?.next) lastMs = given.lastMs;
    const { undeletedMs } = given ?? change;
    let life: GivenLife = { id, next, closed, deleted, lastMs, undeletedMs };
    if (deleted) {
      life = { ...(given ?? life), deleted, deletedMs: fields.deleted_ms };
      this.#recent.set(endedKey(change), life);
    } else {
      this.#recent.delete(endedKey(change));
      this.#older.delete(endedKey(change));
    }
    this.#recent.set(stream, life);
    if (given) {
      change.records = change.records.filter((record) => record.seq >= given.next);
      delete change.undeletedMs;
    }
    return change;
  }

  hasNews(fields: ChangeFields): boolean {
    const given = this.#lifeOf(fields);
    if (!given) return true;
    if (!fields.deleted) return !given.deleted && outgrows(fields, given);
    if (!given.deleted) return !isBefore(fields.deleted_ms, given.undeletedMs);
    if (isBefore(given.deletedMs, fields.deleted_ms)) return true;
    // This deletion has been given. But a repeat may since have left an earlier stream with the last word.
    const last = this.#get(fields.stream);
    return last !== undefined && !last.deleted && isBefore(last.lastMs, fields.deleted_ms);
  }

  /** Whether metadata is of a stream that has been given as deleted, or as replaced. */
  isOutdated(change: ChangedMeta): boolean {
    const last = this.#get(change.stream);
    return this.#get(endedKey(change)) !== undefined || (last?.id ?? change.id) !== change.id;
  }

  /** The life that has been given as ended, if the change goes beyond all that was given of it. */
  outgrownLife(fields: ChangeFields): GivenLife | undefined {
    const given = this.#lifeOf(fields);
    return given?.deleted && !fields.deleted && outgrows(fields, given) ? given : undefined;
  }

  clear(): void {
    this.#recent.clear();
    this.#older.clear();
  }

  /** What has been given of the change's stream, unless the change begins a later life. */
  #lifeOf(fields: ChangeFields): GivenLife | undefined {
    const given = this.#get(endedKey(fields)) ?? this.#get(fields.stream);
    if (given?.id !== fields.id) return undefined;
    const { undeleted_ms: undeletedMs } = fields;
    if (undeletedMs === undefined) return given;
    const isLater = given.deleted
      ? !isBefore(undeletedMs, given.deletedMs)
      : undeletedMs > (given.undeletedMs ?? 0);
    return isLater ? undefined : given;
  }

  #get(key: string): GivenLife | undefined {
    return this.#recent.get(key) ?? this.#older.get(key);
  }
}

function endedKey({ stream, id }: Pick<Change, "stream" | "id">): string {
  return `${id}\n${stream}`;
}

function outgrows({ next, closed }: ChangeFields, given: GivenLife): boolean {
  return next > given.next || (closed && !given.closed);
}

/** Whether both times are known, and in this order. */
function isBefore(earlier?: number, later?: number): boolean {
  return earlier !== undefined && later !== undefined && earlier < later;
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
  let from = options.from;
  const flags = { keys, meta: onMeta, leave_round: from?.startsWith(RETRY_MARK) };
  const query = Object.entries(flags)
    .flatMap(([name, isSet]) => (isSet ? `${name}=true` : []))
    .join("&");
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
      // A repeat can have records that were first joined into the deletion. But a life that has ended never goes on.
      const ended = filter.outgrownLife(line.change);
      if (ended && (await goesOn(cluster, decoded.stream, ended))) throw rolledBack(decoded.stream);
      const change = filter.news(line.change, decoded);
      if (change) yield change;
    } else if (line.metadata) {
      if (!filter.isOutdated(line.metadata)) await onMeta?.(line.metadata);
    } else if (line.position !== undefined) {
      if (from?.startsWith(RETRY_MARK) && !line.position.startsWith(RETRY_MARK)) filter.clear();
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

/** Whether the cluster has the stream, and not because the deletion that `ended` that life has been undone. */
async function goesOn(cluster: Cluster, stream: string, ended: GivenLife): Promise<boolean> {
  const inspection = { ...info(stream), decode: (reply: Description) => reply };
  try {
    const { id, undeleted_ms: undeletedMs } = await new Executor(cluster).one(inspection);
    return id === ended.id && (undeletedMs === undefined || isBefore(undeletedMs, ended.deletedMs));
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

function decodeChange<T>(fields: ChangeFields): Change<T> {
  const { stream, id, next, closed, deleted } = fields;
  const records = fields.first === undefined ? [] : decodeRecords<T>(stream, fields as PageRecords);
  const change = { stream, id, next, nextOffset: fields.next_offset!, closed, deleted, records };
  return fields.undeleted_ms ? { ...change, undeletedMs: fields.undeleted_ms } : change;
}
