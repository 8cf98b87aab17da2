// Tails, which resume at each stream's position after a failure.

import { type Cluster, type NodeRequest, parseJson } from "./cluster.js";
import { type ErrorFields, FreshetError, isTransient, streamReplaced } from "./error.js";
import { decodeRecords, type Page, type Position, type StreamRecord } from "./records.js";
import type { Backoff } from "./retry.js";
import { ConnectionTurn } from "./turn.js";
import type { ViewLine } from "./view.js";

/** Where to begin: at most one of these. By default, at the oldest record. */
export interface Start {
  /** At a saved `nextOffset`, or at the record with this number. */
  from?: Position;
  /** This many records before the end. 0 gives only new records. */
  last?: number;
  /** At the first record that was stored then or later. */
  since?: Date;
}

export interface ReadOptions extends Start {
  signal?: AbortSignal;
}

export interface TailOptions extends ReadOptions {
  /**
   * Called when one stream ends, because it is closed or with an error, while the others go on.
   * Without it, one stream's error ends the whole tail.
   */
  onEnd?: (stream: string, error?: FreshetError) => void;
}

/** A stream's name, or its name with a start of its own. */
export type TailSource = string | ({ stream: string } & Start);

/** Live views that share a tail's response. With any, the tail outlasts its streams. */
export interface ViewsBeside {
  queries: readonly object[];
  onLine(line: ViewLine, text: string): void;
}

const AS_OF_HEADER = "freshet-as-of";

interface TailLine {
  stream: string;
  read?: Page;
  error?: ErrorFields;
}

/** How far one stream has been read. */
class Cursor {
  /** The item that reads on from here. */
  position: { stream: string } & Start;
  #streamId: string | undefined;
  readonly #sinceMs: number;

  constructor(stream: string, { from, last, since }: Start) {
    this.position = { stream, from, last, since };
    this.#sinceMs = since ? new Date(since).getTime() : 0;
  }

  /** A page's records, but for those before `since`: a request that resumes names only an offset. */
  records<T>(page: Page): StreamRecord<T>[] {
    const records = decodeRecords<T>(this.position.stream, page);
    return records.filter(({ timestampMs }) => timestampMs >= this.#sinceMs);
  }

  /** Moves past a page. Returns the error that ends the stream instead, if there is one. */
  advance(result: Page | FreshetError): Page | FreshetError {
    // Since the last request, the name may have passed to a later stream.
    const isError = result instanceof FreshetError;
    const isOther = isError ? result.code === "beyond_tail" : result.id !== this.#streamId;
    if (this.#streamId !== undefined && isOther) return streamReplaced();
    if (isError) return result;
    this.#streamId = result.id;
    this.position = { stream: this.position.stream, from: result.next_offset };
    return result;
  }
}

export async function* tail<T>(
  cluster: Cluster,
  sources: readonly TailSource[],
  options: TailOptions,
  onOpen?: () => void,
  views?: ViewsBeside,
): AsyncGenerator<StreamRecord<T>> {
  const { signal, onEnd } = options;
  const cursors = new Map<string, Cursor>();
  for (const source of sources) {
    const { stream, ...own } = typeof source === "string" ? { stream: source } : source;
    const hasOwnStart = Object.values(own).some((it) => it !== undefined && it !== null);
    cursors.set(stream, new Cursor(stream, hasOwnStart ? own : options));
  }
  const queries = views?.queries ?? [];
  const hasEnded = () => cursors.size + queries.length === 0;
  if (hasEnded()) return;

  // The streams, and the places of the views, that the current response has had no line for.
  let unheard = new Set<string | number>();
  const isProgress = (line: TailLine | ViewLine) => {
    unheard.delete("view" in line ? line.view : line.stream);
    if ("view" in line) return unheard.size === 0;
    const { read, error } = line;
    const isNews = read ? read.next > read.first : !isTransient(new FreshetError(error!));
    return isNews || unheard.size === 0;
  };
  // The time at which the latest response began. Once the caller has had a record, each request names
  // it, so that a `last` whose start is not yet known skips nothing that was appended since.
  let began: string | null = null;
  let hasGivenRecords = false;
  const onResponse = (headers: Pick<Headers, "get">) => {
    began = headers.get(AS_OF_HEADER) ?? began;
    onOpen?.();
  };
  const request = (): NodeRequest => {
    unheard = new Set([...cursors.keys(), ...queries.keys()]);
    const tails = Array.from(cursors.values(), (cursor) => cursor.position);
    const body = JSON.stringify(queries.length > 0 ? { views: queries, tails } : tails);
    const path = queries.length > 0 ? "/v1/watch" : "/v1/tail";
    const headers = hasGivenRecords && began ? { [AS_OF_HEADER]: began } : undefined;
    return { method: "POST", path, headers, body, signal, onResponse };
  };
  let latestText = "";
  const onText = (text: string) => (latestText = text);
  for await (const line of resumingLines(cluster, request, isProgress, onText)) {
    if ("view" in line) {
      views!.onLine(line, latestText);
      continue;
    }
    const { stream, read, error } = line;
    const cursor = cursors.get(stream);
    // The node goes on with a later stream of the name, for which the cursor has been dropped.
    if (!cursor) continue;
    const result = cursor.advance(read ?? new FreshetError(error!));
    const failure = result instanceof FreshetError ? result : undefined;
    if (failure && !onEnd) throw failure;
    hasGivenRecords ||= !failure && read!.next > read!.first;
    if (!failure) yield* cursor.records<T>(read!);
    if (failure || read!.closed) {
      cursors.delete(stream);
      onEnd?.(stream, failure);
      if (hasEnded()) return;
    }
  }
}

/**
 * Yields the lines of a response that should not end. When it does end, or a line has a transient
 * error, this asks again with a new `request()`. Its patience lasts from a failure until a line that
 * `isProgress`, since a node may answer each request with what it has said before, and then fail. Once
 * that has run out, a line's transient error is yielded like any other, since it is only one stream's.
 * `onText` gets a line's JSON just before the line is yielded.
 */
export async function* resumingLines<Line extends { error?: ErrorFields }>(
  cluster: Cluster,
  request: () => NodeRequest,
  isProgress: (line: Line) => boolean,
  onText?: (text: string) => void,
): AsyncGenerator<Line> {
  let backoff: Backoff | undefined;
  for (;;) {
    const route = cluster.router.route();
    const attempt = { ...request(), route, isEndless: true };
    const turn = new ConnectionTurn(route.url, attempt.signal);
    try {
      for await (const text of splitLines(
        cluster.open({ ...attempt, signal: turn.signal }),
        turn,
      )) {
        attempt.signal?.throwIfAborted();
        const line = parseJson<Line>(text);
        const error = line.error && new FreshetError(line.error);
        if (isTransient(error) && !(backoff ??= cluster.backoff()).hasRunOut) throw error;
        if (isProgress(line)) {
          backoff?.succeed();
          backoff = undefined;
          turn.hasProgressed = true;
        }
        onText?.(text);
        yield line;
      }
      throw new FreshetError({ code: "unavailable", message: "the node ended its response" });
    } catch (error) {
      if (turn.isOver && error === turn.signal?.reason) continue;
      cluster.router.moveOnAfter(error, route);
      backoff ??= cluster.backoff();
      if (!isTransient(error) || !(await backoff.pause(attempt.signal))) throw error;
    } finally {
      turn.end();
    }
  }
}

/** Yields the whole lines of a text, without the empty ones that keep a tail alive. */
async function* splitLines(
  pieces: AsyncIterable<string>,
  turn: ConnectionTurn,
): AsyncGenerator<string> {
  let unfinished = "";
  for await (const piece of pieces) {
    const lines = piece.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop()!;
    turn.isInLine = unfinished !== "";
    yield* lines.filter((line) => line !== "");
  }
}
