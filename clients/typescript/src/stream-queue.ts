// One stream's unsettled records in a producer: what may be sent next, and what each result means.
//
// A queue lasts only while it has records, and each gets a producer epoch above all before it. So
// counters start at 0 every time, and a producer needs nothing about a stream that is idle.
//
// Every append names the last deletion of its stream's name, which is the queue's *opening*. So no copy
// of it reaches a later stream, or brings an erased one back. The opening is looked up, or remembered.
// A sequence that began before the queue was opened may have an earlier one, which its appends name instead.

import type { Attempts, LookedUp } from "./batch.js";
import {
  afterDoubt,
  FreshetError,
  hasCode,
  streamDeleted,
  streamReplaced,
  TooLarge,
} from "./error.js";
import type { Openings } from "./openings.js";
import type { EncodedRecord } from "./records.js";

/** The most appends in flight to a stream, which remembers the record numbers of this many. */
const MAX_APPENDS = 32;
/** The size and the count of records at which an append is full. */
const APPEND_BYTES = 256 << 10;
const APPEND_RECORDS = 10_000;
/** The most look-ups for one queue, whose name may be deleted again and again. */
const MAX_LOOK_UPS = 2;

/** The empty list, which is never added to. */
const NONE: never[] = [];

/** Records that are for one stream, and for no later one of its name. */
export interface RecordSequence {
  /** The opening of that stream, which the sequence learns once its queue has stored a record there. */
  lastDeletion?: string;
  /** What a look-up gave when the sequence began, if it had to wait for its first record. */
  lastDeletionAtStart?: string;
  /** The first failure, after which the sequence takes no more records. */
  failure?: FreshetError;
  /** Whether readers can tell that it broke off, so that its producer need not halt the stream. */
  standsAlone?: boolean;
}

export interface QueuedRecord extends EncodedRecord {
  readonly sequence: RecordSequence | undefined;
  readonly producer: {
    /** Why a record may no longer be queued, since one before it has failed. */
    refusal(stream: string, sequence: RecordSequence | undefined): FreshetError | undefined;
  };
  /** Takes the record's number, or its failure. */
  settle(result: number | FreshetError): void;
}

/** An append that has a counter. Its records never change, since the stream deduplicates by counter. */
export interface Append {
  readonly counter: number;
  readonly lastDeletion: string;
  records: QueuedRecord[];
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

/** What the queues of one dispatcher share. */
export interface QueueContext {
  /** Whether the producer creates streams. */
  readonly creates: boolean;
  /** Absent where a refusal does not prove that nothing was stored, so that no queue may open again. */
  readonly openings: Openings | undefined;
  lastEpoch: number;
}

/** What the holder of a claim appends with. The server has assigned it, so it never changes. */
export interface ClaimedOpening {
  id: string;
  epoch: number;
  lastDeletion: string;
}

export class StreamQueue {
  readonly stream: string;
  readonly claim: ClaimedOpening | undefined;
  epoch: number;
  lastDeletion: string | undefined;
  /** Whether the dispatcher has the queue in a lane. */
  isInLane = false;
  /** Once the client has deleted the stream: the records since, which get a queue when this one is empty. */
  afterDeletion: QueuedRecord[] | undefined;
  readonly #context: QueueContext;
  /** The records that are not yet part of an append. */
  #records: QueuedRecord[] = NONE;
  /** The appends from the oldest that is not settled. */
  #appends: Append[] = NONE;
  #nextCounter = 0;
  #lookUps = 0;
  /** The size at which an append is full. It falls whenever one is refused as too large. */
  #appendBytes = APPEND_BYTES;
  /** How far the opening has got. It is `confirmed` once an append with it has been acknowledged. */
  #opening: "due" | "sent" | "looked up" | "remembered" | "confirmed";

  constructor(stream: string, context: QueueContext, claim?: ClaimedOpening) {
    this.stream = stream;
    this.claim = claim;
    this.#context = context;
    this.epoch = claim?.epoch ?? ++context.lastEpoch;
    this.lastDeletion = claim?.lastDeletion ?? context.openings?.recall(stream);
    this.#opening = claim ? "confirmed" : this.lastDeletion === undefined ? "due" : "remembered";
  }

  get isEmpty(): boolean {
    return this.#records.length === 0 && this.#appends.length === 0;
  }

  /** Whether an append that is sent now is to create the stream, if there is none. */
  get creates(): boolean {
    return this.#opening === "looked up" && this.#context.creates;
  }

  get hasSomethingToSend(): boolean {
    if (this.lastDeletion === undefined) return this.#opening === "due" && !this.isEmpty;
    return this.#appends.some(isDue) || this.#mayJoinRecords;
  }

  /** Queues a record, or fails it if its sequence's stream has been deleted. */
  push(record: QueuedRecord): void {
    const { sequence } = record;
    if (sequence && this.lastDeletion !== undefined) {
      if (this.#opening === "confirmed") sequence.lastDeletion ??= this.lastDeletion;
      if (isLater(this.lastDeletion, sequence.lastDeletion)) return record.settle(streamDeleted());
    }
    this.#records = withOneMore(this.#records, record);
  }

  /** Whether the look-up is what is to be sent now. */
  beginLookUp(): boolean {
    if (this.#opening !== "due") return false;
    this.#opening = "sent";
    this.#lookUps++;
    return true;
  }

  finishLookUp({ last }: Attempts<LookedUp>): void {
    if (last instanceof FreshetError) return this.#failAll(last, false);
    this.#opening = "looked up";
    this.lastDeletion = last.last_deletion;
    for (const record of this.#drain()) this.push(record);
  }

  /** The append that is to be sent now, given that the queue has something to send. */
  nextAppend(): Append {
    const append = this.#appends.find(isDue) ?? this.#joinRecords();
    append.state = "sent";
    append.wasOldest = append === this.#appends[0];
    return append;
  }

  get #mayJoinRecords(): boolean {
    const hasRoom = this.#records.length > 0 && this.#appends.length < MAX_APPENDS;
    return hasRoom && this.#appends.every(isUnimpeded);
  }

  /** Makes a new append of as many waiting records as fit. A larger record goes alone. */
  #joinRecords(): Append {
    let count = 0;
    let bytes = 0;
    let lastDeletion = this.lastDeletion!;
    for (const record of this.#records) {
      bytes += record.bytes;
      if (count > 0 && (bytes > this.#appendBytes || count === APPEND_RECORDS)) break;
      count++;
      const atStart = record.sequence?.lastDeletionAtStart;
      if (isLater(lastDeletion, atStart)) lastDeletion = atStart!;
    }
    const waiting = this.#records;
    if (count === waiting.length) this.#records = NONE;
    const append: Append = {
      counter: this.#nextCounter++,
      lastDeletion,
      records: count === waiting.length ? waiting : waiting.splice(0, count),
      state: "due",
      wasOldest: false,
      inDoubt: false,
    };
    this.#appends = withOneMore(this.#appends, append);
    return append;
  }

  /** Takes an append's result. Once the oldest has failed, all later records fail with it. */
  finish(append: Append, { last: result, inDoubt }: Attempts<Appended>): void {
    if (!this.#appends.includes(append)) return;
    append.inDoubt ||= inDoubt;
    if (result instanceof FreshetError) {
      const isGap = result.code === "producer_gap" || result.code === "epoch_starts_late";
      // Only a later stream of the same name can have forgotten what was acknowledged.
      if (isGap) append.state = append.wasOldest ? streamReplaced() : "overtook";
      else append.state = result;
    } else if (result.first === null) {
      append.state = new FreshetError({ code: "unknown", message: "the record's number is lost" });
    } else {
      this.#confirmOpening();
      let seq = result.first;
      for (const record of append.records) record.settle(seq++);
      append.state = "stored";
      append.records = NONE;
    }

    while (this.#appends[0]?.state === "stored") this.#appends.shift();
    const oldest = this.#appends[0];
    if (oldest?.state === "overtook") {
      // Any behind one that is in flight could overtake again, and hold their whole call up for 2 s.
      for (const later of this.#appends) {
        if (later.state === "sent") break;
        if (later.state === "overtook") later.state = "due";
      }
    } else if (oldest && this.#mayHalve(oldest)) {
      this.#appendBytes = oldest.records.reduce((sum, { bytes }) => sum + bytes, 0) / 2;
      this.#beginEpoch();
    } else if (
      oldest &&
      this.#isRefusedForSize(oldest) &&
      oldest.records[0]!.sequence?.standsAlone
    ) {
      this.#failSequence(oldest.records[0]!.sequence, oldest.state as FreshetError);
    } else if (oldest?.state instanceof FreshetError) {
      this.#context.openings?.forget(this.stream);
      if (this.#isRefusedForSequence(oldest)) this.#dropSequences(oldest.lastDeletion);
      else if (this.#mayOpenAgain(oldest)) this.#openAgain();
      else this.#failAll(oldest.state, oldest.inDoubt);
    }
  }

  #confirmOpening(): void {
    if (this.#opening === "confirmed") return;
    if (this.#opening === "looked up") {
      this.#context.openings?.remember(this.stream, this.lastDeletion!);
    }
    this.#opening = "confirmed";
    const pin = ({ sequence }: QueuedRecord) => {
      if (sequence) sequence.lastDeletion ??= this.lastDeletion;
    };
    for (const { records } of this.#appends) records.forEach(pin);
    this.#records.forEach(pin);
  }

  /**
   * Whether the opening was out of date before any record could have been stored with it. The oldest
   * append is then the first of its epoch, without which a stream stores no later one.
   */
  #mayOpenAgain(oldest: Append): boolean {
    const mayBeOutdated = this.#opening === "remembered" || this.creates;
    const isAllowed = this.#context.openings !== undefined && this.#lookUps < MAX_LOOK_UPS;
    return (
      mayBeOutdated &&
      isAllowed &&
      !oldest.inDoubt &&
      hasCode(oldest.state, "not_found", "deleted_since")
    );
  }

  /** Whether the oldest append is certainly not stored, and smaller ones may pass, in a new epoch. */
  #isRefusedForSize({ state, inDoubt }: Append): boolean {
    const isCertain = this.#context.openings !== undefined && !inDoubt;
    return isCertain && state instanceof TooLarge && !this.claim;
  }

  #mayHalve(oldest: Append): boolean {
    return this.#isRefusedForSize(oldest) && oldest.records.length > 1;
  }

  /** Fails the records of a sequence that stands alone, and sends the other records again. */
  #failSequence(failed: RecordSequence, error: FreshetError): void {
    this.#beginEpoch();
    for (const record of this.#drain()) {
      if (record.sequence === failed) record.settle(error);
      else this.push(record);
    }
  }

  /** Whether the oldest append is certainly not stored, and only a sequence's earlier look-up may be to blame. */
  #isRefusedForSequence({ state, lastDeletion, inDoubt }: Append): boolean {
    const isCertain = this.#context.openings !== undefined && !inDoubt;
    return isCertain && hasCode(state, "deleted_since") && lastDeletion !== this.lastDeletion;
  }

  /** Fails the sequences that began with this look-up, and sends the other records again. */
  #dropSequences(outdated: string): void {
    this.#beginEpoch();
    for (const record of this.#drain()) {
      if (record.sequence?.lastDeletionAtStart === outdated)
        record.sequence.lastDeletion = outdated;
      this.push(record);
    }
  }

  /** Starts afresh under a new epoch, in which the stream refuses the appends that are still in flight. */
  #beginEpoch(): void {
    this.#records = this.#drain();
    this.epoch = ++this.#context.lastEpoch;
    this.#nextCounter = 0;
  }

  #openAgain(): void {
    this.#beginEpoch();
    this.lastDeletion = undefined;
    this.#opening = "due";
  }

  #failAll(refusal: FreshetError, inDoubt: boolean): void {
    const error = refusal.code === "deleted_since" ? streamDeleted() : refusal;
    const failure = inDoubt ? afterDoubt(error) : error;
    for (const record of this.#drain()) record.settle(failure);
  }

  /** Removes every record that is not settled. */
  #drain(): QueuedRecord[] {
    const unsent = this.#records;
    this.#records = NONE;
    if (this.#appends.length === 0) return unsent;
    const sent = this.#appends.splice(0).flatMap(({ records }) => records);
    return sent.concat(unsent);
  }
}

/** Most queues only ever have one record and one append, for which `push` would allocate room for 17. */
function withOneMore<T>(list: T[], element: T): T[] {
  if (list.length === 0) return [element];
  list.push(element);
  return list;
}

const isDue = ({ state }: Append): boolean => state === "due";
const isUnimpeded = ({ state }: Append): boolean => state === "sent" || state === "stored";

/** Compares two logical times, which are an epoch and a batch's number with a dot between. */
function isLater(time: string, other: string | undefined): boolean {
  if (other === undefined || time === other) return false;
  const [epoch, batch] = time.split(".").map(BigInt);
  const [otherEpoch, otherBatch] = other.split(".").map(BigInt);
  return epoch === otherEpoch ? batch! > otherBatch! : epoch! > otherEpoch!;
}
