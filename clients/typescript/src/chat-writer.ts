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
  isOvertaken,
  isPostedMessage,
  MAX_STOPPED_TURNS,
  type MessageRecord,
  type PostedMessage,
  type TokenRecord,
  tokenStream,
  type TurnAddress,
} from "./chat-records.js";
import type { Freshet } from "./client.js";
import { type ErrorCode, FreshetError, hasCode, streamDeleted } from "./error.js";
import { checkOptions } from "./options.js";
import type { Producer } from "./producer.js";
import type { RecordSequence } from "./stream-queue.js";
import {
  ANSWER_CHECK_EVERY_MS,
  awakeNow,
  TOKENS_OVERDUE_MS,
  DEFAULT_TOKEN_TTL_SECONDS,
} from "./timing.js";

type Chunks = AsyncIterable<UIMessageChunk> | Iterable<UIMessageChunk>;

export interface StoreAnswerOptions {
  /** The producer of the chat's stream. Its token must also allow deleting, which a TTL takes. */
  producer: Producer<ChatRecord>;
  stream: string;
  message: UIMessage;
  /**
   * Such as `(abortSignal) => streamText({ ..., abortSignal }).toUIMessageStream()`. It is called once the
   * message is stored, so that no tool runs for a turn that the chat lacks. The signal is aborted
   * when the answer is stopped, or cannot be stored.
   */
  answer: (signal: AbortSignal) => Chunks | Promise<Chunks>;
  /** The answer's tokens expire once nobody has read or written them for this long: an hour by default. */
  tokenTtlSeconds?: number;
}

const TOKENS_ID = /^[0-9a-f]{24}$/;
/** The characters in each piece of a message that is too large for a record. The last size fits any node's records. */
const PIECE_SIZES = [250_000, 32_000, 4_000, 800, 200];
/** All that a page learns of a failure. The error itself may hold secrets, so it goes only to the caller. */
const FAILURE: UIMessageChunk = { type: "error", errorText: "The answer could not be finished." };

/**
 * Stores `message`, the last of a request's messages, and begins to store its answer. Send `response`
 * to the page, and keep the process alive until `stored` has settled. A stop is no failure of that.
 */
export async function storeAnswer(
  options: StoreAnswerOptions,
): Promise<{ response: Response; stored: Promise<void> }> {
  checkOptions("storeAnswer", options);
  if (!isPostedMessage(options.message)) {
    const message = "give storeAnswer the last message that the page has posted, with its parts";
    throw new FreshetError({ code: "invalid", message });
  }
  // A model that has begun runs its approved tools, whether or not another page's turn overtakes this one.
  if (typeof options.answer !== "function") {
    const message =
      "give storeAnswer a function that starts the model: answer: (abortSignal) => streamText({ ..., abortSignal }).toUIMessageStream()";
    throw new FreshetError({ code: "invalid", message });
  }
  const writer = new TurnWriter(options);
  const stored = writer.writeShowingLife();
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
  /** The model's first error, and the chunk that tells pages of it. */
  #modelFailure: { error: unknown; chunk: UIMessageChunk } | undefined;
  #hasAppendedSinceCheck = false;
  #tokenStoredAt = awakeNow();

  constructor(options: StoreAnswerOptions) {
    const { producer, stream, message, tokenTtlSeconds = DEFAULT_TOKEN_TTL_SECONDS } = options;
    const random = crypto.getRandomValues(new Uint8Array(12));
    const tokens = Array.from(random, (byte) => byte.toString(16).padStart(2, "0")).join("");
    this.#options = options;
    this.#client = producer.client as Freshet;
    this.#tokenStream = tokenStream(stream, tokens);
    this.#tokenProducer = this.#client.producer({ create: true, ttlSeconds: tokenTtlSeconds });
    const turn = this.#storeMessage(asTheSdkSends(message), tokens);
    const opened = this.#appendToken({}).catch((error) => {
      if (!isStop(error)) throw error;
    });
    this.address = Promise.all([turn, opened]).then(([turn]) => ({ stream, tokens, ...turn }));
    this.address.catch((error) => this.#interruption.abort(error));
  }

  /**
   * Pages take a silent writer for dead. Its tokens are in order, so one that waits at a frozen node holds all up. And the
   * chat's stream may be failing over while the tokens' is well. So a silence is broken by a record that waits for none.
   */
  async writeShowingLife(): Promise<void> {
    const stream = this.#tokenStream;
    const json = JSON.stringify({ append: { stream, records: [{}] } });
    let isSending = false;
    const check = async () => {
      if (isSending || awakeNow() - this.#tokenStoredAt < TOKENS_OVERDUE_MS) return;
      isSending = true;
      await sendBatch(this.#client.cluster, [{ stream, effect: "none", json }], {}).catch(() => {});
      isSending = false;
    };
    const timer = setInterval(check, ANSWER_CHECK_EVERY_MS);
    (timer as { unref?(): void }).unref?.();
    await this.#write().finally(() => clearInterval(timer));
  }

  async #write(): Promise<void> {
    const { signal } = this.#interruption;
    const stopChecking = this.#keepChecking();
    try {
      await this.#appendChunks();
    } catch (error) {
      if (!signal.aborted) this.#modelFailure ??= { error, chunk: FAILURE };
    } finally {
      stopChecking();
    }
    if (this.#modelFailure) this.#appendChunk(this.#modelFailure.chunk);
    // The answer ends where its readers see it end, and a stop may yet refuse the chunks that are on their way.
    await this.#tokenProducer.flush().catch(() => {});
    this.#chunks.length = this.#storedChunks;
    try {
      const { turn, isOvertaken } = await this.address;
      if (!isOvertaken) await this.#storeInChat(turn);
      if (signal.aborted && !isStop(signal.reason)) throw signal.reason;
    } catch (error) {
      // Pages wait for the end of the tokens, whose producer may have halted.
      await this.#client
        .append(this.#tokenStream, [{ chunk: FAILURE }], { close: true })
        .catch(() => {});
      throw error;
    }
    // A page that has seen this knows that the answer will outlast its tokens.
    if (!signal.aborted) await this.#appendToken({ done: true }).catch(() => {});
    if (this.#modelFailure) throw this.#modelFailure.error;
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
    if ((await this.address).isOvertaken || signal.aborted) return;
    const chunks = await Promise.race([answer(model.signal), interrupted]);
    if (!chunks) return;
    const iterator = iteratorOf(chunks);
    // A generator ends only at its next `yield`, so this is not awaited.
    interrupted.then((): unknown => iterator.return?.()).catch(() => {});

    // Every reader must give the answer the same ID, or it would be shown twice after a reload.
    // The SDK begins an answer afresh when its ID changes, so the first `start` has the last word.
    // A continued answer keeps its ID whatever the route calls it, or it would lose its calls.
    const continued = continuedBy(message);
    let messageId = continued?.id ?? generateId();
    while (!signal.aborted) {
      const next = await Promise.race([iterator.next(), interrupted]);
      if (!next || next.done) return;
      const chunk = next.value;
      if (this.#chunks.length === 0) {
        if (chunk.type !== "start") this.#appendChunk({ type: "start", messageId });
        else if (!continued) messageId = chunk.messageId || messageId;
      }
      // Pages read no further than an error, so it waits for the chunks behind it, such as a tool's result.
      if (chunk.type === "error")
        this.#modelFailure ??= { error: new Error(chunk.errorText), chunk };
      else this.#appendChunk(asTheSdkSends(withMessageId(chunk, messageId)));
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
    stored.then(
      () => (this.#tokenStoredAt = awakeNow()),
      (error) => this.#interruption.abort(error),
    );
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

  /** Keeps a chat with a TTL from expiring while its answer goes elsewhere. Returns whether it has been deleted. */
  async #touchChat(): Promise<boolean> {
    return hasCode(await this.#refusalOf({}), "not_found", "gone", "deleted_since");
  }

  /** Sends the chat an append whose condition cannot hold. That needs no right to read, and counts as a use. */
  async #refusalOf(record: object): Promise<unknown> {
    const { stream } = this.#options;
    const condition = {
      if_next: Number.MAX_SAFE_INTEGER,
      last_deletion: this.#inChat.lastDeletion,
    };
    const json = JSON.stringify({ append: { stream, records: [record], ...condition } });
    const [attempts] = await sendBatch(
      this.#client.cluster,
      [{ stream, effect: "none", json }],
      {},
    );
    return attempts!.last;
  }

  /** Stores the turn's message, and returns its number. */
  async #storeMessage(
    posted: PostedMessage<UIMessage>,
    tokens: string,
  ): Promise<Pick<TurnAddress, "turn" | "isOvertaken">> {
    const { producer, stream } = this.#options;
    const { follows, requests, drops, afterTurn, ifNext, ...message } = posted;
    const beside = { follows, requests, drops, afterTurn };
    const head = { tokens, ifNext };
    const store = async (record: MessageRecord, pieces: string[] = []) => {
      const turn = await producer.append(stream, asTheSdkSends(record), { sequence: this.#inChat });
      const sequence = { ...this.#inChat, failure: undefined };
      const rest = await Promise.all(
        pieces.map((piece) => producer.append(stream, { turn, piece }, { sequence })),
      );
      return { turn, isOvertaken: isOvertaken(record, rest.at(-1) ?? turn) || undefined };
    };
    try {
      return await store({ message, ...beside, ...head });
    } catch (error) {
      if (!hasCode(error, "invalid")) throw error;
    }
    // The message is too large for one record, by itself or with what its marks bring along.
    const alone = { id: posted.id, role: posted.role, parts: [] };
    const pieces = await this.#piecesOf(JSON.stringify({ ...message, ...beside }));
    return store({ message: alone, pieces: pieces.length, ...head }, pieces);
  }

  /**
   * Cuts `json`, between characters, into pieces that fit the nodes' records. It stores nothing to find their size,
   * since the records of a failed attempt would overtake the next attempt.
   */
  async #piecesOf(json: string): Promise<string[]> {
    let pieces: string[] = [];
    for (const size of PIECE_SIZES) {
      pieces = json.match(new RegExp(`.{1,${size}}`, "gsu"))!;
      const bytes = pieces.map((it) => new TextEncoder().encode(JSON.stringify(it)).length);
      const piece = pieces[bytes.indexOf(bytes.reduce((most, it) => Math.max(most, it)))];
      const refusal = await this.#refusalOf({ turn: Number.MAX_SAFE_INTEGER, piece });
      if (!hasCode(refusal, "invalid")) break;
    }
    return pieces;
  }

  async #storeInChat(turn: number): Promise<void> {
    try {
      await this.#storeAnswer(turn);
    } catch (error) {
      // The tokens of a chat that has been deleted must not wait for their TTL.
      if (isCausedBy(error, "not_found", "gone"))
        await this.#client.delete(this.#tokenStream).catch(() => {});
      throw error;
    }
  }

  async #storeAnswer(turn: number): Promise<void> {
    const { producer, stream, message } = this.#options;
    const answer = await assemble(continuedBy(message), this.#chunks, (error) => {
      this.#modelFailure ??= { error, chunk: FAILURE };
    });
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

/** Whether the token stream has been closed. */
function isStop(error: unknown): boolean {
  return isCausedBy(error, "closed");
}

/** After an attempt in doubt, a refusal is only the error's cause. */
function isCausedBy(error: unknown, ...codes: ErrorCode[]): boolean {
  return (
    hasCode(error, ...codes) || (error instanceof FreshetError && isCausedBy(error.cause, ...codes))
  );
}

/** What the SDK's own transport would deliver. A `NaN` in a tool's result must not end the answer. */
function asTheSdkSends<T>(value: T): T {
  return JSON.parse(JSON.stringify(value));
}
