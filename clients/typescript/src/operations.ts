// The calls on one stream, each as the item that it sends and the way to read the result.
//
// A copy of a request can arrive late, or be sent by the browser itself. So every change names the last
// deletion of its stream's name, and reaches no later stream.

import type { Item } from "./batch.js";
import { laterDeletion } from "./cluster.js";
import { FreshetError, hasCode } from "./error.js";
import { type Description, type Meta, type StreamInfo, toInfo } from "./info.js";
import { asPythonSpells, parseExactly, stringifyExactly } from "./json.js";
import {
  appendFields,
  type EncodedRecord,
  encodeRecord,
  encodeSettings,
  isJsonType,
  joinRecords,
  type Position,
  type RecordHeaders,
  seqAt,
  type SettingsChange,
  type StreamSettings,
} from "./records.js";
import { resendsRequests } from "./runtime.js";
import type { ClaimedOpening } from "./stream-queue.js";

/** The most that one append may hold. */
const MAX_APPEND_BYTES = 8 << 20;
const MAX_APPEND_RECORDS = { json: 100_000, base64: 10_000 };

/** What an operation's item is made with. */
export interface Opening {
  /** The result of its look-up, if it has one. */
  lastDeletion: string;
  /** A producer's ID and an epoch, as JSON, which no other call to the stream is using. */
  takeStamp(): string;
}

export interface Operation<Result = unknown, Reply = never> {
  readonly stream: string;
  /** What is looked up first: a `stream` that must exist, or a `name` that need not have one. */
  readonly looksUp?: "stream" | "name";
  /** Whether it returns records. A call may hold only a few such. */
  readonly isRead?: boolean;
  readonly deletes?: boolean;
  item(opening: Opening): Item;
  decode(reply: Reply, lastDeletion: string): Result;
  /** Whether a refusal proves that no attempt has had an effect, or will. */
  endsDoubt?(refusal: FreshetError): boolean;
  /** Whether a failure is as good as a success. */
  tolerates?(error: FreshetError): boolean;
}

export interface MetaChange {
  /** Keys to set in the stream's metadata, in the same commit. `null` removes a key. */
  meta?: Meta;
}

/** The settings other than `contentType` are for the stream that the append creates. */
export interface AtomicAppendOptions extends StreamSettings, MetaChange {
  /** Append only if the stream ends here. Otherwise it fails with `not_next`, which has the real `next`. */
  ifNext?: Position;
  /**
   * Lets any process repeat the append. For at least a day, the same append with this key stores nothing and gets
   * the first one's numbers, whatever its `ifNext`. Another append with this key fails with `key_reused`.
   */
  key?: string;
  /** Create the stream if it does not exist. */
  create?: boolean;
  /** Drop all earlier records, if and only if these are stored. It needs the right to trim. */
  trim?: boolean;
  /** Mark the first record as the latest snapshot, for reads `from: "snapshot"`. It needs the right to trim. */
  snapshot?: boolean;
  /** End the stream with these records. */
  close?: boolean;
  /** The headers of all the records, or a list with each one's. */
  headers?: RecordHeaders | readonly (RecordHeaders | undefined)[];
}

export interface AppendResult {
  /** The number of the first record, and the number after the last. */
  first: number;
  next: number;
  /** The position after them, to save or for the next `ifNext`. No other stream accepts it. */
  nextOffset: string;
}

interface AppendReply {
  first: number;
  next: number;
  next_offset: string;
}

interface Claimed extends Description {
  producer: { id: string; epoch: number };
}

export function create(
  stream: string,
  settings: StreamSettings & MetaChange,
): Operation<StreamInfo, Description> {
  const meta = exactly(settings.meta);
  const encode = (last_deletion: string) =>
    stringifyExactly({ create: { stream, ...encodeSettings(settings), meta, last_deletion } })!;
  const correct = (refusal: FreshetError, inDoubt: boolean) => {
    // A creation that may have been done must not bring its metadata back after a deletion.
    const mayOpenAgain = !meta || (!inDoubt && !resendsRequests());
    const later = mayOpenAgain ? laterDeletion(refusal, undefined) : undefined;
    return later && encode(later);
  };
  return {
    stream,
    looksUp: meta && "name",
    item: ({ lastDeletion }) => ({
      stream,
      effect: "idempotent",
      json: encode(lastDeletion),
      correct,
    }),
    decode: (reply) => toInfo(stream, reply),
  };
}

export function info(stream: string): Operation<StreamInfo, Description> {
  return {
    stream,
    item: () => ({ stream, effect: "none", json: JSON.stringify({ inspect: { stream } }) }),
    decode: (reply) => toInfo(stream, reply),
  };
}

function destructive(kind: string, stream: string, fields?: object): Operation<void, unknown> {
  const item = ({ lastDeletion: last_deletion }: Opening): Item => {
    const json = stringifyExactly({ [kind]: { stream, ...fields, last_deletion } })!;
    return { stream, effect: "destructive", json };
  };
  return { stream, looksUp: "stream", item, decode: () => {} };
}

export const close = (stream: string) => destructive("close", stream);
export const trim = (stream: string, before: Position) => destructive("trim", stream, { before });

export function remove(stream: string): Operation<void, unknown> {
  const tolerates = (error: FreshetError) => hasCode(error, "not_found", "gone");
  // Where every refusal leaves a doubt, a stream that is gone is as good as deleted, by whichever copy.
  const endsDoubt = (refusal: FreshetError) =>
    resendsRequests() && (tolerates(refusal) || refusal.code === "deleted_since");
  return { ...destructive("delete", stream), deletes: true, tolerates, endsDoubt };
}

export function configure(
  stream: string,
  change: SettingsChange & MetaChange,
): Operation<StreamInfo, Description> {
  const decode = (reply: Description) => toInfo(stream, reply);
  const fields = { ...encodeSettings(change), meta: exactly(change.meta) };
  return { ...destructive("configure", stream, fields), decode };
}

/** A claim names the epoch that it replaces, so that a late copy of it fences no later holder. */
export function claim(stream: string): Operation<[StreamInfo, ClaimedOpening], Claimed> {
  const item = ({ lastDeletion: last_deletion }: Opening): Item => {
    const encode = (if_epoch = 0) => JSON.stringify({ claim: { stream, if_epoch, last_deletion } });
    const correct = ({ code, epoch }: FreshetError) =>
      code === "stale_producer" ? encode(epoch) : undefined;
    return { stream, effect: "idempotent", json: encode(), correct };
  };
  return {
    stream,
    looksUp: "stream",
    item,
    decode: (reply, lastDeletion) => [toInfo(stream, reply), { ...reply.producer, lastDeletion }],
  };
}

/**
 * Records that are stored together or not at all. They have a key or a producer's stamp, which the owner checks
 * before `ifNext`. So a retry of an append that was stored learns its numbers, wherever the stream ends now.
 */
export class AtomicAppend implements Operation<AppendResult, AppendReply> {
  readonly stream: string;
  readonly looksUp: "stream" | "name";
  readonly records: EncodedRecord[];
  readonly #isJson: boolean;
  readonly #ifNext: Position | undefined;
  readonly #key: string | undefined;
  readonly #fields: string;
  readonly #isPlain: boolean;
  #bytes = 0;

  constructor(stream: string, values: readonly unknown[], options: AtomicAppendOptions) {
    const { ifNext, key, create = false, trim, close, headers, meta, snapshot } = options;
    const hasOwnHeaders = Array.isArray(headers);
    if (!Array.isArray(values) || values.length === 0) throw invalid("give an array of records");
    if (hasOwnHeaders && headers.length !== values.length) {
      throw invalid("give one object of headers for all records, or an entry for each");
    }
    // JSON has `null` for all of these, which would mean no condition.
    if (ifNext === null || ifNext === Infinity || ifNext === -Infinity)
      throw invalid(`ifNext is ${ifNext}`);
    if (key !== undefined && typeof key !== "string") throw invalid("give the key as a string");
    this.stream = stream;
    this.#key = key;
    this.looksUp = create ? "name" : "stream";
    this.#isJson = isJsonType(options.contentType);
    this.#ifNext = ifNext;
    this.#isPlain =
      [ifNext, key, meta].every((it) => it === undefined) && !trim && !close && !snapshot;
    const conditions = stringifyExactly({
      key,
      if_next: ifNext,
      trim: trim || undefined,
      close,
      meta: exactly(meta),
      snapshot: snapshot || undefined,
    })!;
    this.#fields =
      appendFields(options, create) + (this.#isPlain ? "" : `,${conditions.slice(1, -1)}`);
    this.records = Array.from(values, (value, place) =>
      encodeRecord(value, this.#isJson, hasOwnHeaders ? headers[place] : headers),
    );
    for (const { bytes } of this.records) this.#bytes += bytes;
    // Records that are not JSON are counted in base64.
    const maxBytes = this.#isJson ? MAX_APPEND_BYTES : MAX_APPEND_BYTES * 1.5;
    const maxRecords = MAX_APPEND_RECORDS[this.#isJson ? "json" : "base64"];
    if (values.length > maxRecords || (values.length > 1 && this.#bytes > maxBytes)) {
      throw invalid(`an append may have ${maxRecords} records and 8 MiB; use a producer for more`);
    }
  }

  /** Takes in the records of the next append, if both are small, alike and without conditions. */
  absorb(next: AtomicAppend): boolean {
    const areAlike = this.#isPlain && this.#fields === next.#fields;
    const fit = this.records.length + next.records.length <= MAX_APPEND_RECORDS.base64;
    if (!areAlike || !fit || this.#bytes + next.#bytes > MAX_APPEND_BYTES / 2) return false;
    this.records.push(...next.records);
    this.#bytes += next.#bytes;
    return true;
  }

  /** Undoes `absorb`, given how many records are the append's own. */
  keepOnly(count: number): void {
    for (const { bytes } of this.records.splice(count)) this.#bytes -= bytes;
  }

  item({ lastDeletion, takeStamp }: Opening): Item {
    const { stream } = this;
    const producer = this.#key === undefined ? `,"producer":${takeStamp()}` : "";
    const own = joinRecords(this.records, this.#isJson);
    let [records, fields, deletion, isRespelt] = [own, this.#fields, lastDeletion, false];
    const encode = () =>
      `{"append":{"stream":${JSON.stringify(stream)},${records}${producer},"last_deletion":"${deletion}"${fields}}}`;
    const correct = (refusal: FreshetError, inDoubt: boolean) => {
      const mayOpenAgain = this.looksUp === "name" && !inDoubt && !resendsRequests();
      if (mayOpenAgain) deletion = laterDeletion(refusal, undefined) ?? deletion;
      // A node compares the bytes of a key's appends, and the first may have come from the Python client.
      if (refusal.code === "key_reused" && !isRespelt)
        [records, fields, isRespelt] = [asPythonSpells(own), asPythonSpells(fields), true];
      // That spelling is longer, and a node may find it too large.
      if (refusal.code === "invalid") [records, fields] = [own, this.#fields];
      return encode();
    };
    return { stream, effect: "idempotent", json: encode(), correct };
  }

  decode({ first, next, next_offset: nextOffset }: AppendReply): AppendResult {
    return { first, next, nextOffset };
  }

  /** A stream that had the append would have called it a duplicate. It cannot take it later either. */
  endsDoubt({ code, next = 0 }: FreshetError): boolean {
    if (code === "not_next") return next > seqAt(this.#ifNext ?? Infinity);
    return code === "closed" || code === "key_reused";
  }
}

/** A copy of the patch. It throws for what JSON would turn into `null`, such as `NaN`, since that would remove a key. */
function exactly(meta: Meta | undefined): Meta | undefined {
  if (meta === undefined) return undefined;
  const json = meta === null ? undefined : stringifyExactly(meta);
  if (!json?.startsWith("{")) throw invalid("give the metadata as an object of JSON values");
  return parseExactly(json) as Meta;
}

const invalid = (message: string) => new FreshetError({ code: "invalid", message });
