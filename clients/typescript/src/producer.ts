// A producer: takes records for any number of streams, and stores each once and in order.
//
// It is a handle on a dispatcher, and keeps only which of its own records are unsettled or have failed.

import { lastDeletionOf } from "./batch.js";
import type { Cluster } from "./cluster.js";
import type { Dispatcher } from "./dispatcher.js";
import { createEarly } from "./early-creation.js";
import { asInvalid, FreshetError, hasCode } from "./error.js";
import { checkOptions } from "./options.js";
import { encodeRecord, type RecordHeaders, TextPieces } from "./records.js";
import { endsWorkWithItsRequest, RequestMark } from "./runtime.js";
import type { QueuedRecord, RecordSequence, StreamQueue } from "./stream-queue.js";

export interface AppendOptions {
  headers?: RecordHeaders;
  /** @internal Makes the records of several calls one sequence, as those of one `appendAll` are. */
  sequence?: RecordSequence;
}

/** A producer that has failed in this many streams halts in all, which bounds its memory. */
const MAX_HALTED_STREAMS = 100_000;

/** What a producer uses of the `Freshet` that has made it. */
interface Maker {
  /** @internal */
  readonly cluster: Cluster;
}

/** The records between two flushes. */
interface Cohort {
  unsettled: number;
  onSettled?: () => void;
}

export class Producer<T = unknown> {
  /** @internal */
  readonly client: Maker;
  readonly #dispatcher: Dispatcher;
  readonly #claimed: StreamQueue | undefined;
  #cohort: Cohort | undefined;
  /** Resolves once the records before the latest flush are settled. */
  #flushed: Promise<unknown> | undefined;
  /** The first failure in each stream that has had one. */
  readonly #halted = new Map<string, FreshetError>();
  /** The error that stands for all failed records: the first, unless a later one may be stored. */
  #failure: FreshetError | undefined;
  /** The request that has first used the producer, where no other may. */
  #request: RequestMark | undefined;

  /** Use `Freshet.producer` instead. */
  constructor(dispatcher: Dispatcher, client: Maker, claimed?: StreamQueue) {
    this.#claimed = claimed;
    this.client = client;
    this.#dispatcher = dispatcher;
  }

  /**
   * Queues a record behind the earlier ones of its stream, and resolves to its number once it is
   * durable. If a record fails, so do all of this producer's later records for that stream. The
   * promise need not be awaited, if `flush` is.
   */
  append(stream: string, value: T, options?: AppendOptions): Promise<number> {
    try {
      this.#checkRequest();
      return this.#enqueue(stream, value, options);
    } catch (error) {
      return reportedByFlush(Promise.reject(error));
    }
  }

  /**
   * Appends values as they come, without waiting for each to be durable, and resolves once all are.
   * It stops at the first failure, so what is stored is always a beginning of the values. If the
   * stream is deleted meanwhile, it fails with `not_found`, and neither creates nor fills another.
   * An array's values are all queued at once, as by `append`.
   */
  async appendAll(
    stream: string,
    values: Iterable<T> | AsyncIterable<T>,
    { sequence = {}, ...options }: AppendOptions = {},
  ): Promise<void> {
    checkOptions("a producer's append", options);
    this.#checkRequest();
    const { headers } = options;
    const text = this.#dispatcher.isJson ? undefined : new TextPieces();
    let allSettled: Promise<unknown> | undefined;
    // A deletion while the first value is awaited counts too, so the name is looked up meanwhile. No value
    // waits for that, since a later append or flush would pass it.
    let needsLookUp = this.#claimed === undefined && sequence.lastDeletion === undefined;
    let waiting: AbortController | undefined;
    const lookUpMeanwhile = () => {
      if (!needsLookUp) return;
      needsLookUp = false;
      waiting = new AbortController();
      this.#bindToName(stream, sequence, waiting.signal).catch(
        (error) => allSettled ?? this.#noteFailure(stream, sequence, asInvalid(error)),
      );
    };
    const enqueue = (record: unknown) => {
      if (sequence.failure) return;
      needsLookUp = false;
      if (!allSettled) waiting?.abort();
      const stored = this.#enqueue(stream, record, { headers, sequence });
      allSettled = Promise.allSettled([allSettled, stored]).then(() => {});
    };
    const take = (value: unknown) => (text ? text.take(value).forEach(enqueue) : enqueue(value));
    // A flush waits for all values that the caller has, but not for those of a source that may never end.
    const cohort = Symbol.asyncIterator in Object(values) ? undefined : this.#joinCohort();
    try {
      if (cohort) {
        for (const value of values as Iterable<T>) {
          if (isThenable(value)) lookUpMeanwhile();
          const given = isThenable(value) ? await value : value;
          while (this.#dispatcher.isFull && !Array.isArray(values)) await this.ready();
          if (sequence.failure) break;
          take(given);
        }
      } else {
        lookUpMeanwhile();
        for await (const value of values) {
          while (this.#dispatcher.isFull) await this.ready();
          if (sequence.failure) break;
          take(value);
        }
      }
      text?.rest().forEach(enqueue);
    } finally {
      waiting?.abort();
      // Once this is set, a look-up that fails late concerns nobody.
      await (allSettled ??= Promise.resolve());
      if (cohort) leave(cohort);
    }
    if (sequence.failure) throw sequence.failure;
  }

  /** Resolves when the buffer has room. A loop that does not await `append` should await this. */
  async ready(): Promise<void> {
    this.#checkRequest();
    return this.#dispatcher.waitForRoom();
  }

  /** Waits until this producer's records so far are settled. It rejects if any has ever failed. */
  async flush(): Promise<void> {
    this.#checkRequest();
    const cohort = this.#cohort;
    if (cohort && cohort.unsettled > 0) {
      const settled = new Promise<void>((resolve) => (cohort.onSettled = resolve));
      this.#flushed = Promise.all([this.#flushed, settled]).then(() => {});
      this.#cohort = undefined;
    }
    await this.#flushed;
    if (this.#failure) throw this.#failure;
  }

  /** Refuses a caller who would wait for calls and timers that end with another request. */
  #checkRequest(): void {
    if (!endsWorkWithItsRequest() || (this.#request ??= new RequestMark()).isOfThisRequest) return;
    const message = "this producer belongs to another request; make one inside each request";
    throw new FreshetError({ code: "invalid", message });
  }

  /** Makes any deletion of the name from now on end the sequence. `signal` tells that its wait is over. */
  async #bindToName(stream: string, sequence: RecordSequence, signal: AbortSignal): Promise<void> {
    const { cluster } = this.client;
    const { newStreams } = this.#dispatcher;
    const found = (sequence.lastDeletionAtStart = await lastDeletionOf(cluster, stream));
    if (newStreams) await createEarly(cluster, stream, newStreams, found, signal);
  }

  /** Queues a record, or throws. A failure is noted at once, before any later record can be queued. */
  #enqueue(stream: string, value: unknown, options?: AppendOptions): Promise<number> {
    const sequence = options?.sequence;
    const refusal = this.refusal(stream, sequence);
    if (refusal) throw refusal;
    const dispatcher = this.#dispatcher;
    let encoded, queue;
    try {
      if (options) checkOptions("a producer's append", { ...options, sequence: undefined });
      encoded = encodeRecord(value, dispatcher.isJson, options?.headers);
      queue = this.#claimed ?? dispatcher.sharedQueue(stream);
    } catch (cause) {
      // The caller of `append` sees this only as a rejection, by when it may have appended more.
      throw this.#noteFailure(stream, sequence, asInvalid(cause));
    }
    const { json, headersJson, bytes } = encoded;
    const cohort = this.#joinCohort();
    let record!: QueuedRecord;
    const stored = new Promise<number>((resolve, reject) => {
      const settle = (result: number | FreshetError) => {
        dispatcher.release(record);
        if (typeof result === "number") {
          resolve(result);
        } else {
          void reportedByFlush(stored);
          reject(this.#noteFailure(stream, sequence, result));
        }
        leave(cohort);
      };
      record = { json, headersJson, bytes, sequence, producer: this, settle };
    });
    dispatcher.enqueue(queue, record);
    return stored;
  }

  /** Makes every later flush wait until the result is given to `leave`. */
  #joinCohort(): Cohort {
    const cohort = (this.#cohort ??= { unsettled: 0 });
    cohort.unsettled++;
    return cohort;
  }

  /** @internal */
  refusal(stream: string, sequence: RecordSequence | undefined): FreshetError | undefined {
    if (!this.#failure || sequence?.standsAlone) return;
    const cause = this.#halted.size < MAX_HALTED_STREAMS ? this.#halted.get(stream) : this.#failure;
    if (!cause) return;
    const message = `an earlier record has failed (${cause.message}); see what ${stream} holds, and go on with a new producer`;
    return new FreshetError({ code: "halted", message }, { cause });
  }

  #noteFailure(
    stream: string,
    sequence: RecordSequence | undefined,
    error: FreshetError,
  ): FreshetError {
    if (!this.#failure || (error.code === "unknown" && this.#failure.code !== "unknown")) {
      this.#failure = error;
    }
    if (sequence) sequence.failure ??= error;
    // A sequence whose stream has been deleted leaves no gap in a later stream of the name.
    const isDeleted = sequence?.lastDeletion !== undefined && hasCode(error, "not_found", "gone");
    const halts = !isDeleted && !sequence?.standsAlone && !this.#halted.has(stream);
    if (halts && this.#halted.size < MAX_HALTED_STREAMS) this.#halted.set(stream, error);
    return error;
  }
}

/** Marks a record's failure as handled. Node.js would otherwise end the process, with all that it has queued. */
function reportedByFlush(stored: Promise<number>): Promise<number> {
  stored.catch(() => {});
  return stored;
}

function leave(cohort: Cohort): void {
  if (--cohort.unsettled === 0) cohort.onSettled?.();
}

function isThenable(value: unknown): boolean {
  return typeof (value as PromiseLike<unknown> | null)?.then === "function";
}
