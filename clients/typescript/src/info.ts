// What is known of a stream besides its records.

import type { StreamSettings } from "./records.js";

/** A stream's metadata: a JSON object of up to 1 KiB. In a change, the keys to set, and `null` for those to remove. */
export type Meta = Record<string, unknown>;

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
  /** The time of a client's latest change, in ms since 1970. Not from `create`. */
  changedMs?: number;
}

export interface StreamInfo extends ListedStream, Omit<StreamSettings, "contentType"> {
  /** Differs between two streams that had the same name. */
  id: string;
  /** The stream's end, as a position to save. */
  nextOffset: string;
  /** Only from `info`, and only if the stream has any. */
  meta?: Meta;
  /** Only from `info`: the number of the latest snapshot, if there has been one. */
  snapshot?: number;
}

/** A stream as a node describes it. */
export interface Description extends Omit<ListedStream, "contentType" | "changedMs"> {
  id: string;
  next_offset: string;
  content_type: string;
  changed_ms?: number;
  undeleted_ms?: number;
  ttl?: number;
  expires_at?: string;
  retention?: number;
  keep_last?: number;
  meta?: Meta;
  snapshot?: number;
}

export function toInfo(name: string, description: Description): StreamInfo {
  const { id, first, next, closed, expires_at: expiresAt, meta, snapshot } = description;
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
    keepLast: description.keep_last,
    ...(meta && { meta }),
    ...(snapshot !== undefined && { snapshot }),
  };
}
