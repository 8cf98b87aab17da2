// The one writer of a stream, until another claims it.

import type { StreamInfo } from "./info.js";
import type { AppendOptions, Producer } from "./producer.js";

/**
 * A producer for one stream. Once that has been claimed again, its appends fail with `stale_producer`.
 * After any failure it stores nothing more: claim the stream again, and go on from what it holds.
 */
export class Claim<T = unknown> {
  /** The stream as of the claim. No earlier holder has a record at `info.next` or beyond. */
  readonly info: StreamInfo;
  /** It is higher than that of every earlier claim of the stream. */
  readonly epoch: number;
  readonly #producer: Producer<T>;

  /** Use `Freshet.claim` instead. */
  constructor(info: StreamInfo, epoch: number, producer: Producer<T>) {
    this.info = info;
    this.epoch = epoch;
    this.#producer = producer;
  }

  /** Queues a record behind the earlier ones, and resolves to its number once it is durable. */
  append(value: T, options?: AppendOptions): Promise<number> {
    return this.#producer.append(this.info.name, value, options);
  }

  /** Appends values as they come, and resolves once all are durable. It stops at the first failure. */
  appendAll(values: Iterable<T> | AsyncIterable<T>, options?: AppendOptions): Promise<void> {
    return this.#producer.appendAll(this.info.name, values, options);
  }

  /** Resolves when the buffer has room. A loop that does not await `append` should await this. */
  ready(): Promise<void> {
    return this.#producer.ready();
  }

  /** Waits until the records so far are settled. It rejects if any has ever failed. */
  flush(): Promise<void> {
    return this.#producer.flush();
  }
}
