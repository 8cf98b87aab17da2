// Reads of a stream's history, a page at a time, forwards or backwards.

import type { Cluster } from "./cluster.js";
import { hasCode, streamReplaced } from "./error.js";
import { Executor } from "./executor.js";
import type { Operation } from "./operations.js";
import { decodeRecords, offsetIn, type Page, type Position, type StreamRecord } from "./records.js";
import type { Start } from "./tail.js";

/** Which records to read. By default all of them, from the oldest. */
export interface ReadRange extends Start {
  /** End before this position. `last` counts back from it. */
  before?: Position;
  /** End before the first record that was stored then or later. */
  until?: Date;
  /** At most this many records. */
  limit?: number;
  /** Begin at the range's newest end. */
  backwards?: boolean;
}

export interface PageRange extends ReadRange {
  /** At most this many bytes, but at least one record. */
  maxBytes?: number;
}

export interface RecordPage<T = unknown> {
  /** Oldest first, in a page that was read backwards too. There may be fewer than `limit`. */
  records: StreamRecord<T>[];
  /** Whether the range has further records in the direction of reading. */
  more: boolean;
  /** The position before the page, which is the `before` of the next page backwards. */
  firstOffset: string;
  /** The position after the page, which is the `from` of the next page forwards, or of a tail. */
  nextOffset: string;
  /** Whether the page ends where its stream does, and whether no record will ever follow it. */
  upToDate: boolean;
  closed: boolean;
}

function readOnce(stream: string, range: PageRange): Operation<Page, Page> {
  const { from, last, since, before, until, limit, maxBytes: max_bytes } = range;
  const backwards = range.backwards || undefined;
  const read = { stream, from, last, since, before, until, limit, max_bytes, backwards };
  const item = () => ({ stream, effect: "none", json: JSON.stringify({ read }) }) as const;
  return { stream, isRead: true, item, decode: (reply) => reply };
}

export function page<T>(stream: string, range: PageRange): Operation<RecordPage<T>, Page> {
  return { ...readOnce(stream, range), decode: (reply) => toRecordPage(stream, reply) };
}

function toRecordPage<T>(stream: string, reply: Page): RecordPage<T> {
  const { first, next_offset: nextOffset, up_to_date: upToDate, closed, more = !upToDate } = reply;
  const records = decodeRecords<T>(stream, reply);
  return { records, more, firstOffset: offsetIn(reply, first), nextOffset, upToDate, closed };
}

export async function* read<T>(
  cluster: Cluster,
  stream: string,
  options: ReadRange & { signal?: AbortSignal },
): AsyncGenerator<StreamRecord<T>> {
  for await (const { records } of readPages<T>(cluster, stream, options)) {
    yield* options.backwards ? records.reverse() : records;
  }
}

/** Yields each page of a read with its records. There is always at least one. */
export async function* readPages<T>(
  cluster: Cluster,
  stream: string,
  options: ReadRange & { signal?: AbortSignal },
): AsyncGenerator<{ page: Page; records: StreamRecord<T>[] }> {
  const executor = new Executor(cluster);
  // Each page of a backward read names the range's start, and a later snapshot would move that.
  if (options.backwards && options.from === "snapshot") {
    const start = await executor.one(page(stream, { from: "snapshot", limit: 1 }), options.signal);
    options = { ...options, from: start.firstOffset };
  }
  let range: ReadRange = options;
  let streamId: string | undefined;
  let left = Math.min(
    options.limit ?? Infinity,
    (options.backwards ? options.last : undefined) ?? Infinity,
  );
  for (;;) {
    const page = await executor.one(readOnce(stream, range), options.signal).catch((error) => {
      throw streamId !== undefined && hasCode(error, "beyond_tail") ? streamReplaced() : error;
    });
    // Since the last request, the name may have passed to a later stream.
    if (page.id !== (streamId ??= page.id)) throw streamReplaced();
    const { records, more, firstOffset, nextOffset } = toRecordPage<T>(stream, page);
    left -= records.length;
    yield { page, records };
    if (!more || left <= 0) return;
    const limit = left === Infinity ? undefined : left;
    range = options.backwards
      ? { ...options, limit, before: firstOffset, last: undefined, until: undefined }
      : { ...options, limit, from: nextOffset, last: undefined, since: undefined };
  }
}
