// What producers share: a queue for each stream, and the batch calls that send those.
//
// It has a window of calls in flight, like Kafka's `max.in.flight.requests.per.connection`. Records
// stay in their streams' queues until a call has room. So the longer a node takes, the more streams
// share a call and the more records share an append.

import {
  type Attempts,
  CALL_BYTES,
  CALL_ITEMS,
  type Item,
  type LookedUp,
  lookUp,
  sendBatch,
} from "./batch.js";
import type { Cluster } from "./cluster.js";
import type { DeletedNames } from "./deletions.js";
import { FreshetError } from "./error.js";
import { type Lane, Lanes } from "./lanes.js";
import { Openings } from "./openings.js";
import {
  appendFields,
  checkName,
  isJsonType,
  joinRecords,
  randomId,
  type StreamSettings,
} from "./records.js";
import { endsWorkWithItsRequest, resendsRequests } from "./runtime.js";
import {
  type Append,
  type Appended,
  type ClaimedOpening,
  type QueueContext,
  type QueuedRecord,
  StreamQueue,
} from "./stream-queue.js";
import { DEFAULT_LINGER_MS, DEFAULT_SLOW_CALL_MS, SMALL_CALL_EVERY_MS } from "./timing.js";

/** The settings other than `contentType` are for the streams that the producer creates. */
export interface ProducerOptions extends StreamSettings {
  // Saves the caller from creating each stream first; that was not measured. Off because a wrong
  // name would make a stream. Turn it on if the writer is the first to know of a stream. See
  // `journal/bugs/bug-46-retry-undid-an-erasure.md`.
  /** Create a stream with its first record, if it does not exist. */
  create?: boolean;
  /** How long a record waits for others to share its call: 5 ms by default. */
  lingerMs?: number;
  /** The most calls in flight: 32 by default. */
  maxInFlight?: number;
  /** A call that takes longer halves the calls in flight: 500 ms by default. */
  slowCallMs?: number;
  /**
   * How much may be unacknowledged before `ready` waits: 64 MiB by default. As much again may hold
   * the names of the streams that were written lately.
   */
  bufferBytes?: number;
}

/** The items or the bytes from which a call is worth its cost, and so is not rationed. */
const LARGE_CALL_ITEMS = 256;
const LARGE_CALL_BYTES = 128 << 10;
/** Nor are the first calls in flight. With so few, answers come quickly, and any wait would show. */
const FREE_CALLS = 3;
/** The narrowest window. With a second call in flight, a node has work while one awaits the store. */
const MIN_WINDOW = 2;
/** The memory charged for a queued record besides its body. */
const RECORD_OVERHEAD_BYTES = 1024;
/** How many sets of options a client keeps a dispatcher for. Each may have its own `expiresAt`. */
const KEPT_DISPATCHERS = 16;

interface CallItem extends Item {
  readonly queue: StreamQueue;
  /** A look-up has none. */
  readonly append: Append | undefined;
}

interface Call {
  readonly items: CallItem[];
  bytes: number;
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
  /** The settings of the streams that it creates, if it creates any. */
  readonly newStreams: StreamSettings | undefined;
  readonly #cluster: Cluster;
  readonly #context: QueueContext;
  /** The JSON of an append's content type, without and with the settings for a new stream. */
  readonly #fields: { plain: string; creating: string };
  readonly #lingerMs: number;
  readonly #slowCallMs: number;
  /** Drawn at first use: serverless runtimes refuse random numbers at start-up, or copy that state. */
  #id: string | undefined;
  readonly #queues = new Map<string, StreamQueue>();
  readonly #lanes: Lanes;
  readonly #waitingForRoom: (() => void)[] = [];
  readonly #maxWindow: number;
  #window: number;
  #callsInFlight = 0;
  #freeBytes: number;
  #hasTimer = false;

  constructor(cluster: Cluster, options: ProducerOptions) {
    this.#cluster = cluster;
    this.isJson = isJsonType(options.contentType);
    this.newStreams = options.create ? options : undefined;
    this.#fields = { plain: appendFields(options, false), creating: appendFields(options, true) };
    this.#lingerMs = options.lingerMs ?? DEFAULT_LINGER_MS;
    this.#slowCallMs = options.slowCallMs ?? DEFAULT_SLOW_CALL_MS;
    this.#lanes = new Lanes(this.#lingerMs);
    this.#maxWindow = Math.max(options.maxInFlight ?? 32, 1);
    this.#window = this.#maxWindow;
    this.#freeBytes = Math.max(options.bufferBytes ?? 64 << 20, 1);
    const openings = resendsRequests() ? undefined : new Openings(this.#freeBytes);
    this.#context = { creates: Boolean(options.create), openings, lastEpoch: 0 };
  }

  get isFull(): boolean {
    return this.#freeBytes <= 0;
  }

  async waitForRoom(): Promise<void> {
    while (this.isFull) await new Promise<void>((go) => this.#waitingForRoom.push(go));
  }

  /** The queue of a claim, which its holder keeps for as long as it writes. */
  claimedQueue(stream: string, claim: ClaimedOpening): StreamQueue {
    return new StreamQueue(stream, this.#context, claim);
  }

  /** The queue that all producers share for a stream. A record must be given to it at once. */
  sharedQueue(stream: string): StreamQueue {
    let queue = this.#queues.get(stream);
    if (!queue) {
      if (!this.#hasTimer) this.#context.openings?.age(performance.now());
      queue = new StreamQueue(stream, this.#context);
      if (queue.lastDeletion === undefined) checkName(stream);
      if (this.#queues.size === 0) this.#cluster.deletions.listeners.add(this);
      this.#queues.set(stream, queue);
    }
    return queue;
  }

  /** Queues a record even if the buffer is full. Once it is settled, it must be given to `release`. */
  enqueue(queue: StreamQueue, record: QueuedRecord): void {
    this.#freeBytes -= record.bytes + RECORD_OVERHEAD_BYTES;
    if (queue.afterDeletion) queue.afterDeletion.push(record);
    else queue.push(record);
    this.#review(queue);
    this.#fillWindowAfter(this.#lingerMs);
  }

  release(record: QueuedRecord): void {
    this.#freeBytes += record.bytes + RECORD_OVERHEAD_BYTES;
  }

  noteDeletion(deleted: DeletedNames): void {
    const queues =
      "stream" in deleted
        ? [this.#queues.get(deleted.stream)]
        : [...this.#queues.values()].filter(({ stream }) => stream.startsWith(deleted.prefix));
    for (const queue of queues) if (queue) queue.afterDeletion ??= [];
  }

  #drop({ stream, afterDeletion }: StreamQueue): void {
    this.#queues.delete(stream);
    if (this.#queues.size === 0) this.#cluster.deletions.listeners.delete(this);
    if (!afterDeletion) return;
    const next = this.sharedQueue(stream);
    for (const record of afterDeletion) {
      const refusal = record.sequence?.failure ?? record.producer.refusal(stream, record.sequence);
      if (refusal) record.settle(refusal);
      else next.push(record);
    }
    this.#review(next);
  }

  /** Puts a queue in its owner's lane if it has something to send, and drops it if it is empty. */
  #review(queue: StreamQueue): void {
    if (queue.isEmpty) {
      if (this.#queues.get(queue.stream) === queue) this.#drop(queue);
    } else if (!queue.isInLane && queue.hasSomethingToSend) {
      queue.isInLane = true;
      this.#lanes.add(queue, this.#cluster.router.ownerOf(queue.stream));
    }
  }

  #fillWindowAfter(delayMs: number): void {
    if (this.#hasTimer) return;
    this.#hasTimer = true;
    setTimeout(() => {
      this.#hasTimer = false;
      this.#fillWindow();
    }, delayMs);
  }

  #fillWindow(): void {
    while (this.#callsInFlight < this.#window) {
      const now = performance.now();
      const [lane, ...others] = this.#lanes.ready(this.#window);
      if (!lane) return;
      const callsLeft = Math.min(this.#lanes.spareCalls(now), this.#window - this.#callsInFlight);
      if (callsLeft < 1) return this.#fillWindowAfter(SMALL_CALL_EVERY_MS);
      const call: Call = { items: [], bytes: 0 };
      this.#fillCall(call, lane, now);
      if (call.items.length === 0) continue;
      const isSmall = call.items.length < LARGE_CALL_ITEMS && call.bytes < LARGE_CALL_BYTES;
      for (const other of isSmall && callsLeft === 1 ? others : []) {
        if (this.#lanes.isOverdue(other, now)) this.#fillCall(call, other, now);
      }
      for (const items of this.#withLookUpsApart(call.items)) {
        if (isSmall && this.#callsInFlight >= FREE_CALLS)
          this.#lanes.chargeSmallCall(call.items.length);
        void this.#send(lane, items);
      }
    }
  }

  /** A call is answered when all of its items are, so beside an append a look-up would wait for a commit. */
  #withLookUpsApart(items: CallItem[]): CallItem[][] {
    const lookUps = items.filter(({ append }) => !append);
    const isMixed = lookUps.length > 0 && lookUps.length < items.length;
    const hasRoom = this.#callsInFlight + 2 <= this.#window;
    return isMixed && hasRoom ? [lookUps, items.filter(({ append }) => append)] : [items];
  }

  /** Takes an item from each of the lane's streams in turn, until the call is full. */
  #fillCall(call: Call, lane: Lane, now: number): void {
    lane.waitsSince = now;
    let taken = 0;
    for (const queue of lane.due) {
      if (call.items.length === CALL_ITEMS || call.bytes >= CALL_BYTES) break;
      taken++;
      if (queue.hasSomethingToSend) {
        const item = this.#nextItem(queue);
        call.items.push(item);
        call.bytes += item.json.length;
      }
      queue.isInLane = queue.hasSomethingToSend;
      if (queue.isInLane) lane.due.push(queue);
    }
    lane.due = lane.due.slice(taken);
  }

  #nextItem(queue: StreamQueue): CallItem {
    const { stream } = queue;
    if (queue.beginLookUp()) {
      const { effect, json } = lookUp(stream, this.#context.creates);
      return { stream, effect, json, queue, append: undefined };
    }
    const append = queue.nextAppend();
    const id = queue.claim?.id ?? (this.#id ??= randomId());
    // The join makes one flat string. A sum of pieces would give the collector a dozen objects to move.
    const json = [
      `{"append":{"stream":${JSON.stringify(stream)},`,
      joinRecords(append.records, this.isJson),
      `,"producer":{"id":"${id}","epoch":${queue.epoch},"seq":${append.counter}}`,
      `,"last_deletion":"${append.lastDeletion}"${this.#fields[queue.creates ? "creating" : "plain"]}}}`,
    ].join("");
    return { stream, effect: "idempotent", json, queue, append };
  }

  async #send(lane: Lane, items: CallItem[]): Promise<void> {
    this.#callsInFlight++;
    lane.callsInFlight++;
    const sentAt = performance.now();
    const results = await sendBatch(this.#cluster, items, { owner: lane.owner }).catch((cause) => {
      const error = new FreshetError({ code: "unknown", message: `${cause}` }, { cause });
      return items.map(() => ({ last: error, inDoubt: true }));
    });
    items.forEach(({ queue, append }, place) => {
      if (append) queue.finish(append, results[place] as Attempts<Appended>);
      else queue.finishLookUp(results[place] as Attempts<LookedUp>);
      this.#review(queue);
    });

    // The window follows the latency by additive increase and multiplicative decrease, as TCP's does.
    const wasSlow = performance.now() - sentAt > this.#slowCallMs;
    const window = wasSlow ? Math.floor(this.#window / 2) : this.#window + 1;
    this.#window = Math.min(Math.max(window, MIN_WINDOW), this.#maxWindow);
    this.#callsInFlight--;
    lane.callsInFlight--;
    this.#fillWindow();
    for (const go of this.#waitingForRoom.splice(0)) go();
  }
}
