// `GET /v1/streams`: the streams under a prefix, by name or by their last change.

import type { Cluster } from "./cluster.js";
import type { Description, ListedStream, Meta } from "./info.js";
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

export interface ViewedStream<T = unknown> extends ListedStream {
  meta?: Meta;
  /** The value of the record before `next`. */
  last?: T;
}

interface ListPage {
  streams: (Description & { last?: PageRecords })[];
  next_after: string | null;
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
