// The route's side of a chat: storing an answer, and stopping one.
//
// A writer learns of a stop from the refusal of its next append. So it needs no connection to whichever
// process has stopped it, and no right to read.

import { generateId, type UIMessage, type UIMessageChunk } from "ai";

import { sendBatch } from "./batch.js";
import { assemble, withMessageId } from "./chat-assembly.js";
import {
  type ChatRecord,
  continuedBy,
  MAX_STOPPED_TURNS,
  type PostedMessage,
  type TokenRecord,
  tokenStream,
  type TurnAddress,
} from "./chat-records.js";
import type { Freshet } from "./client.js";
import { FreshetError, hasCode, streamDeleted } from "./error.js";
import { checkOptions } from "./options.js";
import type { Producer } from "./producer.js";
import type { RecordSequence } from "./stream-queue.js";
import { ANSWER_CHECK_EVERY_MS, DEFAULT_TOKEN_TTL_SECONDS } from "./timing.js";

type Chunks = AsyncIterable<UIMessageChunk> | Iterable<UIMessageChunk>;

export interface StoreAnswerOptions {
  /** The producer of the chat's stream. Its token must also allow deleting, which a TTL takes. */
  producer: Producer<ChatRecord>;
  stream: string;
  message: UIMessage;
  /**
   * Such as `(abortSignal) => streamText({ ..., abortSignal }).toUIMessageStream()`. The signal is aborted
   * when the answer is stopped, or cannot be stored. Chunks that are given directly are only cancelled then.
   */
  answer: Chunks | ((signal: AbortSignal) => Chunks | Promise<Chunks>);
  /** The answer's tokens expire once nobody has read or written them for this long: an hour by default. */
  tokenTtlSeconds?: number;
}

const TOKENS_ID = /^[0-9a-f]{24}$/;

/**
 * Stores `message`, the last of a request's messages, and begins to store its answer. Send `response`
 * to the page, and keep the process alive until `stored` has settled. A stop is no failure of that.
 */
export async function storeAnswer(
  options: StoreAnswerOptions,
): Promise<{ response: Response; stored: Promise<void> }> {
  checkOptions("storeAnswer", options);
  const writer = new TurnWriter(options);
  const stored = writer.write();
  // If the turn cannot begin, the caller gets that failure in place of `stored`.
  stored.catch(() => {});
  return { response: Response.json(await writer.address), stored };
}

/**
 * Stops the answers that a page's `transport.stop` has named in its request's `turns`. Once this has
 * resolved they get no further token, and their models are aborted within about a second.
 */
export async function stopAnswer(options: {
  client: Freshet;
  stream: string;
  turns: readonly string[];
}): Promise<void> {
  checkOptions("stopAnswer", options);
  const { client, stream, turns } = options;
  const isId = (it: unknown) => typeof it === "string" && TOKENS_ID.test(it);
  if (!Array.isArray(turns) || turns.length > MAX_STOPPED_TURNS || !turns.every(isId)) {
    const message = "give stopAnswer the turns that transport.stop has posted";
    throw new FreshetError({ code: "invalid", message });
  }
  // A stop may overtake the stream's creation.
  const closing = { close: true, create: true, ttlSeconds: DEFAULT_TOKEN_TTL_SECONDS };
  const close = (id: string) =>
    client.append<TokenRecord>(tokenStream(stream, id), [{}], closing).catch((error) => {
      if (!isStop(error)) throw error;
    });
  await Promise.all(turns.map(close));
}

class TurnWriter {
  /** Resolves once the message and the token stream are stored, which happens in one commit. */
  readonly address: Promise<TurnAddress>;
  readonly #options: StoreAnswerOptions;
  readonly #client: Freshet;
  /** The turn's number means something else in a later stream of the name, so its records are one sequence. */
  readonly #inChat: RecordSequence = { standsAlone: true };
  readonly #inTokens: RecordSequence = {};
  readonly #tokenStream: string;
  readonly #tokenProducer: Producer<TokenRecord>;
  /** Its reason is the first failure, or the refusal that has told of a stop. */
  readonly #interruption = new AbortController();
  readonly #chunks: UIMessageChunk[] = [];
  #storedChunks = 0;
  #hasAppendedSinceCheck = false;

  constructor(options: StoreAnswerOptions) {
    const { producer, stream, message, tokenTtlSeconds = DEFAULT_TOKEN_TTL_SECONDS } = options;
    const random = crypto.getRandomValues(new Uint8Array(12));
    const tokens = Array.from(random, (byte) => byte.toString(16).padStart(2, "0")).join("");
    this.#options = options;
    this.#client = producer.client;
    this.#tokenStream = tokenStream(stream, tokens);
    this.#tokenProducer = this.#client.producer({ create: true, ttlSeconds: tokenTtlSeconds });
    const turn = this.#storeMessage(asTheSdkSends(message), tokens);
    const opened = this.#appendToken({}).catch((error) => {
      if (!isStop(error)) throw error;
    });
    this.address = Promise.all([turn, opened]).then(([turn]) => ({ stream, turn, tokens }));
    this.address.catch((error) => this.#interruption.abort(error));
  }

  async write(): Promise<void> {
    const { signal } = this.#interruption;
    const stopChecking = this.#keepChecking();
    let modelFailure: { error: unknown } | undefined;
    try {
      await this.#appendChunks();
    } catch (error) {
      modelFailure = signal.aborted ? undefined : { error };
      // The error itself may hold secrets, so it goes only to the caller.
      this.#appendChunk({ type: "error", errorText: "The answer could not be finished." });
    } finally {
      stopChecking();
    }
    if (signal.aborted) {
      // The answer ends where its readers have seen it end.
      await this.#tokenProducer.flush().catch(() => {});
      this.#chunks.length = this.#storedChunks;
    }
    try {
      await this.#storeInChat((await this.address).turn);
    } catch (error) {
      // The tokens of a chat that has been deleted must not wait for their TTL.
      if (hasCode(error, "not_found", "gone")) {
        await this.#tokenProducer.flush().catch(() => {});
        await this.#client.delete(this.#tokenStream).catch(() => {});
      }
      throw error;
    }
    // A page that has seen this knows that the answer will outlast its tokens.
    if (!signal.aborted) await this.#appendToken({ done: true }).catch(() => {});
    if (modelFailure) throw modelFailure.error;
    if (signal.aborted && !isStop(signal.reason)) throw signal.reason;
  }

  /** Appends the model's chunks until it ends, or the turn is interrupted. */
  async #appendChunks(): Promise<void> {
    const { message, answer } = this.#options;
    const { signal } = this.#interruption;
    // A model takes only an `AbortError` for a stop, and would report or retry any other reason.
    const model = new AbortController();
    const interrupted = new Promise<undefined>((resolve) => {
      signal.addEventListener("abort", () => resolve(void model.abort()));
    });
    const chunks = await Promise.race([
      typeof answer === "function" ? answer(model.signal) : answer,
      interrupted,
    ]);
    if (!chunks) return;
    const iterator = iteratorOf(chunks);
    // A generator ends only at its next `yield`, so this is not awaited.
    interrupted.then((): unknown => iterator.return?.()).catch(() => {});

    // Every reader must give the answer the same ID, or it would be shown twice after a reload.
    // The SDK begins an answer afresh when its ID changes, so the first `start` has the last word.
    let messageId = continuedBy(message)?.id ?? generateId();
    // A route does not know of an earlier answer that continues, and may give it the last one's ID.
    const mayRename = !("continues" in message);
    while (!signal.aborted) {
      const next = await Promise.race([iterator.next(), interrupted]);
      if (!next || next.done) return;
      const chunk = next.value;
      if (this.#chunks.length === 0) {
        if (chunk.type !== "start") this.#appendChunk({ type: "start", messageId });
        else if (mayRename) messageId = chunk.messageId || messageId;
      }
      this.#appendChunk(asTheSdkSends(withMessageId(chunk, messageId)));
      await this.#tokenProducer.ready();
    }
  }

  #appendChunk(chunk: UIMessageChunk): void {
    if (this.#interruption.signal.aborted) return;
    const count = this.#chunks.push(chunk);
    const noteStored = () => (this.#storedChunks = Math.max(this.#storedChunks, count));
    this.#appendToken({ chunk }).then(noteStored, () => {});
  }

  #appendToken(record: TokenRecord): Promise<number> {
    this.#hasAppendedSinceCheck = true;
    const stored = this.#tokenProducer.append(this.#tokenStream, record, {
      sequence: this.#inTokens,
    });
    stored.catch((error) => this.#interruption.abort(error));
    return stored;
  }

  /** Looks out for a stop while the model is silent, and keeps the chat alive. Returns what ends that. */
  #keepChecking(): () => void {
    let isTouching = false;
    const check = async () => {
      if (!this.#hasAppendedSinceCheck) this.#appendToken({}).catch(() => {});
      this.#hasAppendedSinceCheck = false;
      if (isTouching || this.#inChat.lastDeletion === undefined) return;
      isTouching = true;
      if (await this.#touchChat().catch(() => false)) this.#interruption.abort(streamDeleted());
      isTouching = false;
    };
    const timer = setInterval(check, ANSWER_CHECK_EVERY_MS);
    // In Node.js, only the model is to keep the process alive.
    (timer as { unref?(): void }).unref?.();
    return () => clearInterval(timer);
  }

  /**
   * Sends the chat an append whose condition cannot hold. That needs no right to read, and counts as a use,
   * so a chat with a TTL does not expire while its answer goes elsewhere. Returns whether it has been deleted.
   */
  async #touchChat(): Promise<boolean> {
    const { stream } = this.#options;
    const condition = {
      if_next: Number.MAX_SAFE_INTEGER,
      last_deletion: this.#inChat.lastDeletion,
    };
    const json = JSON.stringify({ append: { stream, records: [{}], ...condition } });
    const [attempts] = await sendBatch(
      this.#client.cluster,
      [{ stream, effect: "none", json }],
      {},
    );
    return hasCode(attempts!.last, "not_found", "gone", "deleted_since");
  }

  /** Stores the turn's message, and returns its number. */
  async #storeMessage(message: PostedMessage<UIMessage>, tokens: string): Promise<number> {
    const { producer, stream } = this.#options;
    const append = (record: ChatRecord) =>
      producer.append(stream, record, { sequence: this.#inChat });
    const { rescues, ...alone } = message;
    try {
      return await append({ message, tokens });
    } catch (error) {
      if (!rescues || !hasCode(error, "invalid")) throw error;
    }
    // Together they are too large for a record. An answer that is so even by itself stays only in its tokens.
    const turn = await append({ message: alone, tokens });
    for (const rescue of rescues) {
      await append({ turn, rescue }).catch((error) => {
        if (!hasCode(error, "invalid")) throw error;
      });
    }
    return turn;
  }

  async #storeInChat(turn: number): Promise<void> {
    const { producer, stream, message } = this.#options;
    const answer = await assemble(continuedBy(message), this.#chunks);
    const whole = asTheSdkSends({ turn, done: true as const, answer });
    try {
      await producer.append(stream, whole, { sequence: this.#inChat });
    } catch (error) {
      if (!hasCode(error, "invalid")) throw error;
      // The answer is too large for one record, but each of its chunks has fitted in one.
      const chunks = this.#chunks.map((chunk) => ({ turn, chunk }));
      const sequence = { ...this.#inChat, failure: undefined };
      await producer.appendAll(stream, [...chunks, { turn, done: true }], { sequence });
    }
  }
}

/** A stream's own iterator would cancel it only once a silent model has spoken again. */
function iteratorOf(chunks: Chunks) {
  if (chunks instanceof ReadableStream) {
    const reader = (chunks as ReadableStream<UIMessageChunk>).getReader();
    return { next: () => reader.read(), return: () => reader.cancel() };
  }
  return Symbol.asyncIterator in chunks
    ? chunks[Symbol.asyncIterator]()
    : chunks[Symbol.iterator]();
}

/** Whether the token stream has been closed. After an attempt in doubt that is only the error's cause. */
function isStop(error: unknown): boolean {
  return hasCode(error, "closed") || (error instanceof FreshetError && isStop(error.cause));
}

/** What the SDK's own transport would deliver. A `NaN` in a tool's result must not end the answer. */
function asTheSdkSends<T>(value: T): T {
  return JSON.parse(JSON.stringify(value));
}
