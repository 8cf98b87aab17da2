// What producers share: a queue for each stream, and the batch calls that send those.
//
// It has a window of calls in flight, like Kafka's `max.in.flight.requests.per.connection`. Records
// stay in their streams' queues until a call has room. So the longer a node takes, the more streams
// share a call and the more records share an append.

import { type Attempts, type Item, sendBatch } from "./batch.js";
import type { Cluster } from "./cluster.js";
import { FreshetError, hasCode } from "./error.js";
import { checkName, encodeSettings, type StreamSettings } from "./records.js";
import { endsWorkWithItsRequest } from "./runtime.js";
import { type Append, type Appended, type QueuedRecord, StreamQueue } from "./stream-queue.js";
import { DEFAULT_LINGER_MS, DEFAULT_SLOW_CALL_MS } from "./timing.js";

/** The settings other than `contentType` are for the streams that the producer creates. */
export interface ProducerOptions extends StreamSettings {
  // Saves the caller from creating each stream first; that was not measured. Off because a wrong
  // name would make a stream. Turn it on if the writer is the first to know of a stream. See
  // `journal/bug-46-retry-undid-an-erasure.md`.
  /** Create a stream before its first record, if it does not exist. */
  create?: boolean;
  /** How long a record waits for others to share its call: 5 ms by default. */
  lingerMs?: number;
  /** The most calls in flight: 32 by default. */
  maxInFlight?: number;
  /** A call that takes longer halves the calls in flight: 500 ms by default. */
  slowCallMs?: number;
  /** How much may be unacknowledged before `ready` waits: 64 MiB by default. */
  bufferBytes?: number;
}

/** The items and the bytes at which a call is full. Several small calls use more of a node's cores. */
const CALL_ITEMS = 1024;
const CALL_BYTES = 1 << 20;
/** The narrowest window. With a second call in flight, a node has work while one awaits the store. */
const MIN_WINDOW = 2;
/** The memory charged for a queued record besides its body. */
const RECORD_OVERHEAD_BYTES = 1024;
/** How many sets of options a client keeps a dispatcher for. Each may have its own `expiresAt`. */
const KEPT_DISPATCHERS = 16;

interface CallItem {
  queue: StreamQueue;
  /** The stream's creation or look-up has none. */
  append?: Append;
  item: Item;
}

/** A client's dispatchers. Producers with the same options get the same one. */
export class Dispatchers {
  readonly #cluster: Cluster;
  /** By their options, with the most recently used last. */
  readonly #kept = new Map<string, Dispatcher>();

  constructor(cluster: Cluster) {
    this.#cluster = cluster;
  }

  get(options: ProducerOptions): Dispatcher {
    const key = JSON.stringify(options, Object.keys(options).sort());
    const dispatcher = this.#kept.get(key) ?? new Dispatcher(this.#cluster, { ...options });
    this.#kept.delete(key);
    if (!endsWorkWithItsRequest()) this.#kept.set(key, dispatcher);
    if (this.#kept.size > KEPT_DISPATCHERS) this.#kept.delete(this.#kept.keys().next().value!);
    return dispatcher;
  }
}

export class Dispatcher {
  readonly isJson: boolean;
  readonly #cluster: Cluster;
  readonly #options: ProducerOptions;
  /** Drawn at first use: serverless runtimes refuse random numbers at start-up, or copy that state. */
  #id: string | undefined;
  readonly #queues = new Map<string, StreamQueue>();
  /** The queues that may have something to send, in the order of their turns. */
  readonly #due = new Set<StreamQueue>();
  readonly #waitingForRoom: (() => void)[] = [];
  readonly #maxWindow: number;
  #window: number;
  #callsInFlight = 0;
  #freeBytes: number;
  #lastEpoch = 0;
  #isLingering = false;

  constructor(cluster: Cluster, options: ProducerOptions) {
    this.#cluster = cluster;
    this.#options = options;
    this.isJson = /^application\/json\s*(;|$)/i.test(options.contentType ?? "application/json");
    this.#maxWindow = Math.max(options.maxInFlight ?? 32, 1);
    this.#window = this.#maxWindow;
    this.#freeBytes = Math.max(options.bufferBytes ?? 64 << 20, 1);
  }

  get isFull(): boolean {
    return this.#freeBytes <= 0;
  }

  async waitForRoom(): Promise<void> {
    while (this.isFull) await new Promise<void>((go) => this.#waitingForRoom.push(go));
  }

  /** Queues a record behind the earlier ones of its stream, even if the buffer is full. */
  enqueue(stream: string, record: QueuedRecord): void {
    const queue = this.#queueOf(stream);
    const { bytes, settle } = record;
    this.#freeBytes -= bytes + RECORD_OVERHEAD_BYTES;
    record.settle = (result) => {
      this.#freeBytes += bytes + RECORD_OVERHEAD_BYTES;
      settle(result);
    };
    queue.push(record);
    this.#due.add(queue);
    if (!this.#isLingering) {
      this.#isLingering = true;
      setTimeout(() => {
        this.#isLingering = false;
        this.#fillWindow();
      }, this.#options.lingerMs ?? DEFAULT_LINGER_MS);
    }
  }

  #queueOf(stream: string): StreamQueue {
    let queue = this.#queues.get(stream);
    if (!queue) {
      checkName(stream);
      queue = new StreamQueue(stream, ++this.#lastEpoch);
      this.#queues.set(stream, queue);
    }
    return queue;
  }

  #fillWindow(): void {
    while (this.#callsInFlight < this.#window) {
      const items = this.#nextCall();
      if (items.length === 0) return;
      void this.#send(items);
    }
  }

  /** Takes an append from each stream in turn, until they make a full call. */
  #nextCall(): CallItem[] {
    const items: CallItem[] = [];
    let bytes = 0;
    for (const queue of this.#due) {
      if (items.length === CALL_ITEMS || bytes >= CALL_BYTES) break;
      this.#due.delete(queue);
      const next = this.#nextItem(queue);
      if (!next) continue;
      this.#due.add(queue);
      items.push(next);
      bytes += typeof next.item === "string" ? next.item.length : queue.stream.length;
    }
    return items;
  }

  #nextItem(queue: StreamQueue): CallItem | undefined {
    if (queue.beginOpening()) {
      const { stream } = queue;
      const create = { stream, ...encodeSettings(this.#options) };
      const mayCreate = this.#options.create && !queue.continuesSequence;
      return { queue, item: mayCreate ? { create } : { look_up: { stream } } };
    }
    const append = queue.nextAppend();
    return append && { queue, append, item: this.#encodeAppend(queue, append) };
  }

  #encodeAppend(queue: StreamQueue, { counter, records }: Append): string {
    const { stream, epoch, lastDeletion: last_deletion } = queue;
    const content_type = this.#options.contentType;
    this.#id ??= btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(15))));
    const producer = { id: this.#id, epoch, seq: counter };
    const fields = JSON.stringify({ stream, producer, content_type, last_deletion });
    const bodies = records.map((record) => record.json).join(",");
    const headers = records.some((record) => record.headersJson)
      ? `"headers":[${records.map((record) => record.headersJson ?? "null").join(",")}],`
      : "";
    return `{"append":{"${this.isJson ? "records" : "base64"}":[${bodies}],${headers}${fields.slice(1)}}`;
  }

  /** A node rejects a whole call for one record's size or name. Then each stream gets a call of its own. */
  async #sendApartIfRejected(items: CallItem[]): Promise<Attempts<Appended>[]> {
    const send = (places: number[]) =>
      sendBatch<Appended>(
        this.#cluster,
        places.map((place) => items[place]!.item),
        "idempotent",
      );
    const results = await send([...items.keys()]);
    const rejected = new Map<StreamQueue, number[]>();
    items.forEach(({ queue }, place) => {
      if (!hasCode(results[place]!.last, "invalid", "forbidden")) return;
      rejected.set(queue, [...(rejected.get(queue) ?? []), place]);
    });
    if (rejected.size < 2) return results;
    const sendAgain = async (places: number[]) => {
      const again = await send(places);
      places.forEach((place, nth) => {
        const inDoubt = results[place]!.inDoubt || again[nth]!.inDoubt;
        results[place] = { ...again[nth]!, inDoubt };
      });
    };
    await Promise.all([...rejected.values()].map(sendAgain));
    return results;
  }

  async #send(items: CallItem[]): Promise<void> {
    this.#callsInFlight++;
    const sentAt = performance.now();
    const results = await this.#sendApartIfRejected(items).catch((cause) => {
      const error = new FreshetError({ code: "unknown", message: `${cause}` }, { cause });
      return items.map(() => ({ last: error, inDoubt: true }));
    });
    items.forEach(({ queue, append }, place) => {
      if (append) queue.finish(append, results[place]!);
      else queue.finishOpening(results[place]!);
      if (!queue.isEmpty) this.#due.add(queue);
      else if (this.#queues.get(queue.stream) === queue) this.#queues.delete(queue.stream);
    });

    // The window follows the latency by additive increase and multiplicative decrease, as TCP's does.
    const wasSlow = performance.now() - sentAt > (this.#options.slowCallMs ?? DEFAULT_SLOW_CALL_MS);
    const window = wasSlow ? Math.floor(this.#window / 2) : this.#window + 1;
    this.#window = Math.min(Math.max(window, MIN_WINDOW), this.#maxWindow);
    this.#callsInFlight--;
    this.#fillWindow();
    for (const go of this.#waitingForRoom.splice(0)) go();
  }
}
