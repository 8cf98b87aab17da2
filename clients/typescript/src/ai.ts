// Chats of the Vercel AI SDK. This file is the page's side, and `chat-records.ts` says how they are stored.
//
// The application's server stores an answer with `storeAnswer`, and responds only with where it
// begins. The page's `FreshetChatTransport` tails it from Freshet. So an answer outlives the request
// that asked for it, a reload of the page, and any node.

import {
  type ChatRequestOptions,
  type ChatTransport,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  type UIMessage,
  type UIMessageChunk,
} from "ai";

import { ChatHistory } from "./chat-history.js";
import { AnswerReader } from "./chat-reader.js";
import {
  continuedBy,
  MAX_STOPPED_TURNS,
  type PostedMessage,
  type TokenRecord,
  tokenStream,
  type TurnAddress,
} from "./chat-records.js";
import { ChatState, type FollowedTurn, type SendOptions } from "./chat-state.js";
import type { Freshet } from "./client.js";
import { hasCode } from "./error.js";
import { asRebuilt, messageChunks, withEachCallOnce } from "./message-chunks.js";
import { checkOptions } from "./options.js";
import { DEFAULT_STALL_MS } from "./timing.js";

export type { ChatRecord } from "./chat-records.js";
export { stopAnswer, storeAnswer, type StoreAnswerOptions } from "./chat-writer.js";

export interface FreshetChatTransportOptions<Message extends UIMessage> extends Omit<
  HttpChatTransportInitOptions<Message>,
  "prepareReconnectToStreamRequest"
> {
  /** A client whose token may read the chat's stream, and so those under it. Its chats share one tail. */
  client: Freshet;
  /** The name of a chat's stream: `chats/ID` by default. */
  streamOf?: (chatId: string) => string;
  /** An answer fails once its writer has been silent for this long: 5 minutes by default. */
  stallMs?: number;
  /** The route that calls `stopAnswer`: `api` with `/stop` by default. */
  stopApi?: string;
}

/** Consecutive messages of a chat, with the oldest first. */
export interface ChatPage<Message> {
  messages: Message[];
  /** Loads the page before this one. The chat's first page has none. */
  older?: () => Promise<ChatPage<Message>>;
}

const DEFAULT_PAGE_MESSAGES = 20;
/** How often a continuation is posted, if other records keep overtaking it. */
const MAX_POSTS = 8;

/** A transport for `useChat`. It posts messages as the default one does, and reads from Freshet. */
export class FreshetChatTransport<
  Message extends UIMessage = UIMessage,
> extends HttpChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #client: Freshet;
  readonly #streamOf: (chatId: string) => string;
  readonly #stallMs: number;
  readonly #stopApi: string;
  readonly #chats = new Map<string, ChatState<Message>>();

  constructor({
    client,
    streamOf,
    stallMs,
    stopApi,
    ...options
  }: FreshetChatTransportOptions<Message>) {
    super(options);
    this.#client = client;
    this.#streamOf = streamOf ?? ((chatId) => `chats/${chatId}`);
    this.#stallMs = stallMs ?? DEFAULT_STALL_MS;
    this.#stopApi = stopApi ?? this.api.replace(/\/?(\?|$)/, "/stop$1");
  }

  /** All of a chat's messages so far. If the last answer is unfinished, `resumeStream` brings it. */
  async loadMessages(chatId: string): Promise<Message[]> {
    return (await this.loadPage(chatId, { size: Infinity })).messages;
  }

  /** Like `loadMessages`, for only the newest messages: 20 by default, and back to a user's message. */
  async loadPage(chatId: string, options: { size?: number } = {}): Promise<ChatPage<Message>> {
    checkOptions("loadPage", options);
    const { size = DEFAULT_PAGE_MESSAGES } = options;
    if (!(size >= 1 && Math.floor(size) === size)) throw new RangeError("give a size of 1 or more");
    const chat = this.#stateOf(chatId);
    const history = new ChatHistory<Message>(this.#client, this.#streamOf(chatId));
    const load = async (given: ReadonlySet<string>): Promise<ChatPage<Message>> => {
      const { messages, hasOlder, turns } = await history.messagesBefore(given, size);
      if (given.size === 0) chat.reset(turns.at(-1));
      chat.noteLoaded(messages, turns);
      const ids = messages.map(({ id }) => id);
      if (!hasOlder) return { messages };
      // Calls take turns, since they share what has been read.
      let page: Promise<ChatPage<Message>> | undefined;
      const loadOlder = () => load(new Set([...given, ...ids])).finally(() => (page = undefined));
      return { messages, older: () => (page ??= loadOlder()) };
    };
    return load(new Set());
  }

  /**
   * Stops the chat's answer and its model, whichever page has asked for it. Every page that shows the answer
   * then ends it at the same word. The SDK's own `stop()` only ends one page's reading.
   */
  async stop(chatId: string, options: Omit<ChatRequestOptions, "metadata"> = {}): Promise<void> {
    const chat = this.#stateOf(chatId);
    const found = Promise.resolve(chat.posting).then(() => this.#runningTurns(chatId));
    chat.stopping = Promise.allSettled([chat.stopping, found]).then(() => {});
    const running = await found;
    if (running.length === 0) return;

    const headers = new Headers({ "content-type": "application/json" });
    for (const given of [await resolve(this.headers), options.headers]) {
      new Headers(given).forEach((value, name) => headers.set(name, value));
    }
    const turns = running.slice(-MAX_STOPPED_TURNS);
    const body = JSON.stringify({
      ...(await resolve(this.body)),
      ...options.body,
      id: chatId,
      turns,
    });
    const send = this.fetch ?? fetch;
    const credentials = await resolve(this.credentials);
    const response = await send(this.#stopApi, { method: "POST", headers, body, credentials });
    const text = await response.text();
    if (!response.ok)
      throw new Error(
        `${this.#stopApi} has not stopped the answer (status ${response.status}): ${text}`,
      );
  }

  override async sendMessages({ abortSignal, ...options }: SendOptions<Message>) {
    const chat = this.#stateOf(options.chatId);
    const { messages, confirm } = chat.prepare(options);
    // An abort leaves the request alone: the route may begin the answer anyway, and a stop must find that.
    const posted = Promise.resolve(chat.stopping).then(async () => {
      await this.#dropNeedlessRescues(options.chatId, messages.at(-1));
      const { stream, turn: number, tokens } = await this.#post({ ...options, messages });
      confirm(number);
      chat.unread = { number, tokens, posted: messages.at(-1)! };
      return { stream, turn: chat.unread };
    });
    chat.posting = Promise.allSettled([chat.posting, posted]).then(() => {});
    const { stream, turn } = await unlessAborted(posted, abortSignal);
    return this.#answerStream(chat, stream, turn, { isReplay: false });
  }

  override async reconnectToStream({
    chatId,
  }: Parameters<ChatTransport<Message>["reconnectToStream"]>[0]) {
    const chat = this.#stateOf(chatId);
    const stream = this.#streamOf(chatId);
    await chat.posting;
    let turn = chat.unread;
    if (!turn) {
      const newest = (await new ChatHistory<Message>(this.#client, stream).newestTurns()).at(-1);
      if (!newest || !chat.adopt(newest)) return null;
      turn = newest;
    }
    return this.#answerStream(chat, stream, turn, { isReplay: true });
  }

  /** The response has no chunks, but the address that `sendMessages` reads them from. */
  protected override processResponseStream(body: ReadableStream<Uint8Array>) {
    return body as ReadableStream as ReadableStream<UIMessageChunk>;
  }

  /** Posts the messages. It refuses to continue an answer of which the page's copy is out of date. */
  async #post(options: Omit<SendOptions<Message>, "abortSignal">): Promise<TurnAddress> {
    const last: PostedMessage<Message> | undefined = options.messages.at(-1);
    const continued = last && continuedBy(last);
    const history = () => new ChatHistory<Message>(this.#client, this.#streamOf(options.chatId));
    // The page may have messages from elsewhere, and the chat those of other pages.
    if (last?.drops)
      last.drops = [...new Set([...last.drops, ...(await history().idsBehind(last.id))])];
    for (let posts = 0; posts < MAX_POSTS; posts++) {
      if (continued) {
        const followed = this.#stateOf(options.chatId).unfinished.get(continued.id);
        last.ifNext = await history().checkContinuation(continued, followed);
      }
      const response = await super.sendMessages({ ...options, abortSignal: undefined });
      const address: TurnAddress = await new Response(response as ReadableStream).json();
      if (!address.isOvertaken) return address;
    }
    throw new Error("The chat keeps changing, so the answer has not been continued. Try again.");
  }

  /** The token streams on which pages may be waiting. */
  async #runningTurns(chatId: string): Promise<string[]> {
    const stream = this.#streamOf(chatId);
    const turns = await new ChatHistory(this.#client, stream).newestTurns();
    const running = turns.flatMap(({ isDone, tokens }) => (!isDone && tokens) || []);
    // A writer may have died between storing its answer and saying so in the tokens.
    for (const tokens of new Set([this.#stateOf(chatId).unread?.tokens, turns.at(-1)?.tokens])) {
      if (!tokens || running.includes(tokens)) continue;
      try {
        const end = await this.#client.page<TokenRecord>(tokenStream(stream, tokens), { last: 1 });
        if (!end.closed && !end.records[0]?.value.done) running.push(tokens);
      } catch (error) {
        if (!hasCode(error, "not_found", "lost")) throw error;
      }
    }
    return running;
  }

  /** A stopped answer looks unfinished to its page, but its writer has usually stored it. */
  async #dropNeedlessRescues(chatId: string, message?: PostedMessage<Message>): Promise<void> {
    if (!message?.rescues) return;
    const history = new ChatHistory(this.#client, this.#streamOf(chatId));
    const turns = await history.newestTurns(2 * message.rescues.length).catch(() => []);
    const stored = new Set(turns.flatMap(({ isDone, tokens }) => (isDone && tokens) || []));
    message.rescues = message.rescues.filter(({ tokens }) => !stored.has(tokens));
    if (message.rescues.length === 0) delete message.rescues;
  }

  #stateOf(chatId: string): ChatState<Message> {
    if (!this.#chats.has(chatId)) this.#chats.set(chatId, new ChatState());
    return this.#chats.get(chatId)!;
  }

  /** The SDK builds a replayed answer afresh, so a replay begins with what the answer continues. */
  #answerStream(
    chat: ChatState<Message>,
    stream: string,
    turn: FollowedTurn<Message>,
    { isReplay }: { isReplay: boolean },
  ): ReadableStream<UIMessageChunk> {
    const { number, tokens, offset, posted } = turn;
    const cancelled = new AbortController();
    const options = { offset, stallMs: this.#stallMs, signal: cancelled.signal };
    const reader = new AnswerReader(this.#client, { stream, turn: number, tokens }, options);
    const continued = continuedBy(posted);
    const noteEnd = async () => {
      const shown = await reader.shown(continued);
      if (shown) chat.noteStored(shown);
      if (chat.unread === turn && !cancelled.signal.aborted) chat.unread = undefined;
    };
    async function* answer(): AsyncGenerator<UIMessageChunk> {
      if (isReplay && continued) {
        chat.noteStored(continued);
        yield* messageChunks(continued);
      }
      let id: string | undefined;
      for await (const chunk of reader.chunks()) {
        if (chunk.type === "start") id = chunk.messageId;
        if (id && tokens) chat.unfinished.set(id, tokens);
        // The SDK reads no further than these.
        if (chunk.type === "abort" || chunk.type === "error") await noteEnd();
        yield isReplay ? await asRebuilt(chunk) : chunk;
      }
      if (id) chat.unfinished.delete(id);
      await noteEnd();
    }
    const chunks = withEachCallOnce(answer(), chat.givenCalls(turn));
    const source: UnderlyingDefaultSource<UIMessageChunk> = {
      async pull(output) {
        const { done, value } = await chunks.next();
        if (done) output.close();
        else output.enqueue(value);
      },
      cancel() {
        cancelled.abort();
        chunks.return(undefined).catch(() => {});
      },
    };
    // Nothing is read ahead, since an error would drop the chunks that are queued.
    return new ReadableStream(source, { highWaterMark: 0 });
  }
}

/** An option of the SDK, which may be a function or a promise. */
async function resolve<T>(option: T | PromiseLike<T> | (() => T | PromiseLike<T>)): Promise<T> {
  return typeof option === "function" ? (option as () => T)() : option;
}

function unlessAborted<T>(promise: Promise<T>, signal: AbortSignal | undefined): Promise<T> {
  return new Promise((resolve, reject) => {
    if (signal?.aborted) reject(signal.reason);
    signal?.addEventListener("abort", () => reject(signal.reason));
    promise.then(resolve, reject);
  });
}
