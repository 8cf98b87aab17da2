// One stream's unsettled records in a producer: what may be sent next, and what each result means.
//
// A queue lasts only while it has records, and each gets a producer epoch above all before it. So
// counters start at 0 every time, and a producer keeps nothing about a stream that is idle.

import type { Attempts } from "./batch.js";
import { afterDoubt, FreshetError, hasCode, streamDeleted, streamReplaced } from "./error.js";
import type { EncodedRecord } from "./records.js";

/** The most appends in flight to a stream, which remembers the record numbers of this many. */
const MAX_APPENDS = 32;
/** The size and the count of records at which an append is full. */
const APPEND_BYTES = 256 << 10;
const APPEND_RECORDS = 10_000;

/** Records that are for one stream, and for no later one of its name. */
export interface RecordSequence {
  /** The name's last deletion before that stream. The first record learns it from its queue. */
  lastDeletion?: string;
  /** The first failure, after which the sequence takes no more records. */
  failure?: FreshetError;
  /** Whether readers can tell that it broke off, so that its producer need not halt the stream. */
  standsAlone?: boolean;
}

export interface QueuedRecord extends EncodedRecord {
  sequence?: RecordSequence;
  /** Takes the record's number, or its failure. */
  settle(result: number | FreshetError): void;
}

/** An append that has a counter. Its records never change, since the stream deduplicates by counter. */
export interface Append {
  readonly counter: number;
  readonly records: QueuedRecord[];
  /**
   * `overtook` means that it was refused for arriving before its predecessor. A failure takes effect
   * only once it is the oldest, since an earlier append may yet succeed.
   */
  state: "due" | "sent" | "overtook" | "stored" | FreshetError;
  /** Whether every earlier append had been acknowledged when this one was sent. */
  wasOldest: boolean;
  /** Whether an attempt, in any call, may have stored it. */
  inDoubt: boolean;
}

/** The result of an append. `first` is null only for a duplicate that is older than `MAX_APPENDS`. */
export interface Appended {
  first: number | null;
}

export class StreamQueue {
  /** The name's last deletion at the opening. Appends carry it, so none reaches a later stream. */
  lastDeletion: string | undefined;
  /** The records that are not yet part of an append. */
  readonly #records: QueuedRecord[] = [];
  /** The appends from the oldest that is not settled. */
  readonly #appends: Append[] = [];
  #nextCounter = 0;
  /**
   * How far the stream's creation or look-up has got. No record is sent before that has told the name's
   * last deletion: a retry could put it in a later stream, or bring an erased one back.
   */
  #opening: "due" | "sent" | "done" = "due";

  constructor(
    readonly stream: string,
    readonly epoch: number,
  ) {}

  get isEmpty(): boolean {
    return this.#records.length === 0 && this.#appends.length === 0;
  }

  /** Whether the first record is of a sequence that has its stream already, and so must create none. */
  get continuesSequence(): boolean {
    return this.#records[0]?.sequence?.lastDeletion !== undefined;
  }

  /** Queues a record, or fails it if the opening has found a later stream than its sequence's. */
  push(record: QueuedRecord): void {
    const { sequence } = record;
    if (sequence && this.#opening === "done") {
      sequence.lastDeletion ??= this.lastDeletion;
      if (sequence.lastDeletion !== this.lastDeletion) return record.settle(streamDeleted());
    }
    this.#records.push(record);
  }

  /** Whether the stream's creation or look-up is to be sent now. An empty queue must create none. */
  beginOpening(): boolean {
    const isDue = this.#opening === "due" && !this.isEmpty;
    if (isDue) this.#opening = "sent";
    return isDue;
  }

  /** Takes the result of the creation or look-up. A stream that exists with other settings will do. */
  finishOpening({ last, inDoubt, lastDeletion }: Attempts<unknown>): void {
    if (this.continuesSequence && hasCode(last, "not_found", "gone")) {
      // The other records may yet create the stream.
      this.#opening = "due";
      for (const record of this.#records.splice(0)) {
        if (record.sequence?.lastDeletion === undefined) this.push(record);
        else record.settle(last);
      }
    } else if (last instanceof FreshetError && last.code !== "exists") {
      this.#failAll(last, inDoubt);
    } else {
      this.#opening = "done";
      this.lastDeletion = lastDeletion;
      for (const record of this.#records.splice(0)) this.push(record);
    }
  }

  /** The append that is to be sent now, if any may be. */
  nextAppend(): Append | undefined {
    if (this.#opening !== "done") return;
    const append = this.#appends.find(({ state }) => state === "due") ?? this.#joinRecords();
    if (append) {
      append.state = "sent";
      append.wasOldest = append === this.#appends[0];
    }
    return append;
  }

  /** Makes a new append of as many waiting records as fit. A larger record goes alone. */
  #joinRecords(): Append | undefined {
    const isImpeded = this.#appends.some(({ state }) => state !== "sent" && state !== "stored");
    if (this.#records.length === 0 || this.#appends.length >= MAX_APPENDS || isImpeded) return;
    let count = 0;
    let bytes = 0;
    for (const record of this.#records) {
      bytes += record.bytes;
      if (count > 0 && (bytes > APPEND_BYTES || count === APPEND_RECORDS)) break;
      count++;
    }
    const records = this.#records.splice(0, count);
    const append: Append = {
      counter: this.#nextCounter++,
      records,
      state: "due",
      wasOldest: false,
      inDoubt: false,
    };
    this.#appends.push(append);
    return append;
  }

  /** Takes an append's result. Once the oldest has failed, all later records fail with it. */
  finish(append: Append, { last: result, inDoubt }: Attempts<Appended>): void {
    if (!this.#appends.includes(append)) return;
    append.inDoubt ||= inDoubt;
    if (hasCode(result, "deleted_since")) {
      append.state = streamDeleted();
    } else if (result instanceof FreshetError) {
      const isGap = hasCode(result, "producer_gap", "epoch_starts_late");
      // Only a later stream of the same name can have forgotten what was acknowledged.
      append.state = isGap ? (append.wasOldest ? streamReplaced() : "overtook") : result;
    } else if (result.first === null) {
      append.state = new FreshetError({ code: "unknown", message: "the record's number is lost" });
    } else {
      const first = result.first;
      append.state = "stored";
      append.records.splice(0).forEach((record, place) => record.settle(first + place));
    }

    while (this.#appends[0]?.state === "stored") this.#appends.shift();
    const oldest = this.#appends[0]?.state;
    if (oldest === "overtook") {
      // Any behind one that is in flight could overtake again, and hold their whole call up for 2 s.
      for (const later of this.#appends) {
        if (later.state === "sent") break;
        if (later.state === "overtook") later.state = "due";
      }
    } else if (oldest instanceof FreshetError) {
      this.#failAll(oldest, this.#appends[0]!.inDoubt);
    }
  }

  #failAll(error: FreshetError, inDoubt: boolean): void {
    const failure = inDoubt ? afterDoubt(error) : error;
    const sent = this.#appends.splice(0).flatMap(({ records }) => records);
    for (const record of sent.concat(this.#records.splice(0))) record.settle(failure);
  }
}
