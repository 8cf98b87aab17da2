// The streams under a prefix, by name or by their last change, and the copy of a live view.

import type { Cluster } from "./cluster.js";
import type { ErrorFields } from "./error.js";
import type { Description, ListedStream, Meta } from "./info.js";
import { elementTexts, parseExactly } from "./json.js";
import { decodeValues, type PageRecords } from "./records.js";

export interface ListOptions {
  /** Give each stream's metadata. */
  meta?: boolean;
  /** Give each stream's last record, unless that is over 16 KiB. */
  last?: boolean;
  /** Only the names that have no `/` after the prefix. */
  depth?: 1;
  /** Only the streams that changed then or later. */
  since?: Date;
}

export interface LatestOptions extends ListOptions {
  /** At most this many streams, up to 1,000, which is the default. */
  limit?: number;
}

export interface WatchOptions extends LatestOptions {
  signal?: AbortSignal;
}

export interface ViewedStream<T = unknown> extends ListedStream {
  meta?: Meta;
  /** The value of the record before `next`. */
  last?: T;
}

interface ListPage {
  streams: (Description & { last?: PageRecords })[];
  next_after: string | null;
}

/** A line of `POST /v1/watch` that is about a view. */
export interface ViewLine {
  view: number;
  whole?: boolean;
  streams?: ListPage["streams"];
  error?: ErrorFields;
}

/** A live view, as far as its lines have told. It keeps each stream as the node's own JSON, which no value can upset. */
export class ViewCopy {
  /** The view in a request. */
  readonly query: Omit<LatestOptions, "limit"> & { prefix: string; limit: number };
  #streams: { name: string; changedMs: number; text: string }[] | undefined;
  #takenText: string | undefined;

  constructor(prefix: string, { meta, last, depth, since, limit = 1000 }: LatestOptions) {
    this.query = { prefix, meta, last, depth, since, limit };
  }

  apply({ whole, streams = [] }: ViewLine, lineText: string): void {
    const texts = elementTexts(lineText);
    const changed = streams.map((it, place) => ({
      name: it.name,
      changedMs: it.changed_ms!,
      text: texts[place]!,
    }));
    const names = new Set(streams.map(({ name }) => name));
    const kept = whole ? [] : this.#streams!.filter(({ name }) => !names.has(name));
    this.#streams = [...changed, ...kept]
      .sort((one, other) => other.changedMs - one.changedMs || (one.name < other.name ? -1 : 1))
      .slice(0, this.query.limit);
  }

  /** The streams, unless they are as they were when they were last taken. */
  take<T>(): ViewedStream<T>[] | undefined {
    const text = this.#streams && `[${this.#streams.map((it) => it.text)}]`;
    if (text === this.#takenText) return undefined;
    this.#takenText = text;
    // The caller may change what it gets.
    return (parseExactly(text!) as ListPage["streams"]).map(toViewed<T>);
  }
}

/** Yields the streams in the order of their names. */
export async function* list<T>(
  cluster: Cluster,
  prefix: string,
  options: ListOptions,
): AsyncGenerator<ViewedStream<T>> {
  for (let after: string | null = ""; after !== null;) {
    const page: ListPage = await fetchPage(cluster, { prefix, after }, options);
    yield* page.streams.map(toViewed<T>);
    after = page.next_after;
  }
}

/** The streams that have changed last, newest first. */
export async function latest<T>(
  cluster: Cluster,
  prefix: string,
  { limit = 1000, ...options }: LatestOptions,
): Promise<ViewedStream<T>[]> {
  const page = await fetchPage(cluster, { prefix, order: "changed", limit: `${limit}` }, options);
  return page.streams.map(toViewed<T>);
}

function fetchPage(
  cluster: Cluster,
  range: Record<string, string>,
  { meta, last, depth, since }: ListOptions,
): Promise<ListPage> {
  const query = new URLSearchParams(range);
  if (meta || last) query.set("include", [meta && "meta", last && "last"].filter(Boolean).join());
  if (depth !== undefined) query.set("depth", `${depth}`);
  if (since) query.set("since", since.toISOString());
  return cluster.callWithRetries({ method: "GET", path: `/v1/streams?${query}` });
}

function toViewed<T>(listed: ListPage["streams"][number]): ViewedStream<T> {
  const { name, content_type: contentType, first, next, closed, bytes, meta, last } = listed;
  const stream = { name, contentType, first, next, closed, bytes, changedMs: listed.changed_ms };
  return { ...stream, ...(meta && { meta }), ...(last && { last: decodeValues(last)[0] as T }) };
}
