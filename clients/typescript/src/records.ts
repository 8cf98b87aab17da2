// Names, settings and records, to and from the JSON of the batch calls.

import { FreshetError } from "./error.js";
import { stringifyExactly } from "./json.js";

/** What a stream is created with. All but the content type can be changed later. */
export interface StreamSettings {
  /** `application/json` by default. */
  contentType?: string;
  /** The stream expires once nobody has read or written it for this long. */
  ttlSeconds?: number;
  expiresAt?: Date;
  /** Each record is trimmed once it is this old. */
  retentionSeconds?: number;
  /** The retention spares this many of the newest records, whatever their age. */
  keepLast?: number;
}

/** The settings to change. Those that are `null` are removed, and those that are absent stay. */
export type SettingsChange = {
  [Name in Exclude<keyof StreamSettings, "contentType">]?: StreamSettings[Name] | null;
};

export interface StreamRecord<T = unknown> {
  stream: string;
  /** The record's number in its stream, from 0. */
  seq: number;
  /** The position after the record. Save this to go on `from` later: no other stream accepts it. */
  nextOffset: string;
  /** When the record was stored, by its owner's clock, as `Date.now()` counts. */
  timestampMs: number;
  /** The parsed value in a JSON stream, and a `Uint8Array` in any other. */
  value: T;
  headers: RecordHeaders;
  /** In a feed with `keys`, a text that no other record has, and that a restore leaves as it is. */
  key?: string;
}

/**
 * A `nextOffset`, for which another stream of the name answers `not_found`. Or a record's number,
 * in whichever stream has the name now. A read or a tail can also begin at `"snapshot"`, the latest snapshot.
 */
export type Position = string | number;

/** Text about a record, by name: up to 16 KiB, with no control characters. */
export type RecordHeaders = Readonly<Record<string, string>>;

/** Consecutive records, as a node writes them. */
export interface PageRecords {
  first: number;
  next_offset: string;
  /** The last offset before each change of the second half. */
  earlier_offsets?: string[];
  records?: unknown[];
  base64?: string[];
  timestamps_ms: number[];
  headers?: RecordHeaders[];
}

/** The result of a `read`, which is also a line of a tail. */
export interface Page extends PageRecords {
  id: string;
  next: number;
  /** Only if the read has a bound, a limit or a direction. */
  more?: boolean;
  up_to_date: boolean;
  closed: boolean;
}

/** A record's value and headers as JSON text, and the length of both in UTF-8. */
export interface EncodedRecord {
  json: string;
  headersJson?: string;
  bytes: number;
}

export const MAX_NAME_BYTES = 512;
const MAX_RECORD_BYTES = 8 << 20;
const MAX_HEADERS_BYTES = 16 << 10;
/** An offset is a number of so many digits, and then a part that names its stream. */
const OFFSET_DIGITS = 16;
/** An offset that every stream accepts. Only a number that the caller has chosen may be given its second part. */
export const ANY_STREAM = "0000000000000000_0000000000000000";
const NO_HEADERS: RecordHeaders = Object.freeze({});
/** A control character, or half of a surrogate pair. */
// oxlint-disable-next-line no-control-regex
const BAD_TEXT = /[\x00-\x1f\x7f\p{Cs}]/u;
/** A control character, half of a surrogate pair, an empty, `.` or `..` segment, or `__ds`. */
// oxlint-disable-next-line no-control-regex
const BAD_NAME = /[\x00-\x1f\x7f\p{Cs}]|(^|\/)\.{0,2}(\/|$)|^__ds(\/|$)/u;
const utf8 = new TextEncoder();

const invalid = (message: string) => new FreshetError({ code: "invalid", message });

function byteLength(text: string): number {
  // oxlint-disable-next-line no-control-regex
  return /^[\x00-\x7f]*$/.test(text) ? text.length : utf8.encode(text).length;
}

/** Throws if a node would refuse the name, which would fail every other item of its call too. */
export function checkName(name: string): void {
  if (typeof name !== "string" || BAD_NAME.test(name) || byteLength(name) > MAX_NAME_BYTES) {
    throw invalid(`${JSON.stringify(name)} is not a stream's name; give one such as chats/42`);
  }
}

export function streamPath(name: string): string {
  checkName(name);
  return `/v1/stream/${name.split("/").map(encodeURIComponent).join("/")}`;
}

export function encodeSettings(settings: SettingsChange & { contentType?: string }): object {
  return {
    content_type: settings.contentType,
    ttl: settings.ttlSeconds,
    expires_at: settings.expiresAt,
    retention: settings.retentionSeconds,
    keep_last: settings.keepLast,
  };
}

export function isJsonType(contentType = "application/json"): boolean {
  return /^application\/json\s*(;|$)/i.test(contentType);
}

/** The JSON of an append's content type, and of the settings if it `creates`, with a comma before each. */
export function appendFields(settings: StreamSettings, creates: boolean): string {
  const fields = creates
    ? { create: true, ...encodeSettings(settings) }
    : { content_type: settings.contentType };
  const json = JSON.stringify(fields).slice(1, -1);
  return json && `,${json}`;
}

/** The JSON of an append's records, and of their headers if any has some. */
export function joinRecords(records: readonly EncodedRecord[], isJson: boolean): string {
  let values = "";
  let hasHeaders = false;
  for (const { json, headersJson } of records) {
    values = values ? `${values},${json}` : json;
    hasHeaders ||= headersJson !== undefined;
  }
  const field = `"${isJson ? "records" : "base64"}":[${values}]`;
  if (!hasHeaders) return field;
  return `${field},"headers":[${records.map((it) => it.headersJson ?? "null").join(",")}]`;
}

/** An ID for a producer. */
export function randomId(): string {
  return btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(15))));
}

/** Encodes a record, or throws if a node would refuse it. */
export function encodeRecord(
  value: unknown,
  isJson: boolean,
  headers?: RecordHeaders,
): EncodedRecord {
  if (!headers) return encodeValue(value, isJson, MAX_RECORD_BYTES);
  if (Object.prototype.toString.call(headers) !== "[object Object]") {
    throw invalid("give the headers as a plain object, such as Object.fromEntries(headers)");
  }
  let storedBytes = 0;
  for (const text of Object.entries(headers).flat()) {
    if (typeof text !== "string" || BAD_TEXT.test(text) || "" in headers) {
      throw invalid("give each header a name and a string, without control characters");
    }
    const bytes = byteLength(text);
    storedBytes += bytes + (bytes < 128 ? 1 : 2);
  }
  if (storedBytes > MAX_HEADERS_BYTES) throw invalid("a record's headers may be 16 KiB");
  const { json, bytes } = encodeValue(value, isJson, MAX_RECORD_BYTES - storedBytes);
  const headersJson = JSON.stringify({ ...headers });
  return { json, headersJson, bytes: bytes + byteLength(headersJson) };
}

/** Encodes a value as an element of `records` if its stream is JSON, and of `base64` otherwise. */
function encodeValue(value: unknown, isJson: boolean, maxBytes: number): EncodedRecord {
  if (isJson) {
    const json = value instanceof Uint8Array ? undefined : stringifyExactly(value);
    if (json === undefined) throw invalid("give a JSON value, or the producer another contentType");
    return { json, bytes: checkSize(byteLength(json), maxBytes) };
  }
  if (typeof value === "string" && /\p{Cs}/u.test(value)) {
    throw invalid("the text has half of a character; cut it between characters, or use appendAll");
  }
  const body = typeof value === "string" ? utf8.encode(value) : value;
  if (!(body instanceof Uint8Array) || body.length === 0) {
    throw invalid("give a string or a Uint8Array that is not empty");
  }
  checkSize(body.length, maxBytes);
  let binary = "";
  for (let at = 0; at < body.length; at += 8192) {
    binary += String.fromCharCode(...body.subarray(at, at + 8192));
  }
  const json = `"${btoa(binary)}"`;
  return { json, bytes: json.length };
}

/**
 * Makes records of the pieces of a text. It moves the first half of a surrogate pair from the end of a string
 * to the next, since UTF-8 has no halves, and leaves out empty pieces, which no record can hold.
 */
export class TextPieces {
  #half = "";

  /** The record for the next piece, if there is one. */
  take(piece: unknown): unknown[] {
    if (typeof piece !== "string") {
      if (this.#half) return this.rest();
      return piece instanceof Uint8Array && piece.length === 0 ? [] : [piece];
    }
    const text = this.#half + piece;
    this.#half = /[\ud800-\udbff]/.test(text.slice(-1)) ? text.slice(-1) : "";
    return text === this.#half ? [] : [text.slice(0, text.length - this.#half.length)];
  }

  /** A half that stays alone, to be refused like any other. */
  rest(): string[] {
    return this.#half ? [this.#half] : [];
  }
}

function checkSize(bytes: number, maxBytes: number): number {
  if (bytes > maxBytes) throw invalid("a record may be 8 MiB; split this one");
  return bytes;
}

/** An offset of a number, no later than `known`, in the stream of `known`. */
export function offsetAt(seq: number, known: string): string {
  return `${seq}`.padStart(OFFSET_DIGITS, "0") + known.slice(OFFSET_DIGITS);
}

/** The offset that the stream itself gives to one of a page's numbers. */
export function offsetIn(page: PageRecords, seq: number): string {
  const known = page.earlier_offsets?.find((offset) => seq <= seqAt(offset));
  return offsetAt(seq, known ?? page.next_offset);
}

/** The number of the record at a position. */
export function seqAt(position: Position): number {
  return typeof position === "string" ? Number(position.slice(0, OFFSET_DIGITS)) : position;
}

export function decodeRecords<T>(stream: string, page: PageRecords): StreamRecord<T>[] {
  return decodeValues(page).map((value, place) => ({
    stream,
    seq: page.first + place,
    nextOffset: offsetIn(page, page.first + place + 1),
    timestampMs: page.timestamps_ms[place]!,
    value: value as T,
    headers: page.headers?.[place] ?? NO_HEADERS,
  }));
}

export function decodeValues(page: PageRecords): unknown[] {
  return page.records ?? page.base64!.map(decodeBase64);
}

function decodeBase64(text: string): Uint8Array {
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, at) => binary.charCodeAt(at));
}
