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
  isToolUIPart,
  type UIMessage,
  type UIMessageChunk,
} from "ai";

import { ChatHistory, progressOf, type Turn } from "./chat-history.js";
import { AnswerReader } from "./chat-reader.js";
import {
  continuedBy,
  MAX_STOPPED_TURNS,
  type PostedMessage,
  type TurnAddress,
} from "./chat-records.js";
import type { Freshet } from "./client.js";
import { messageChunks, withoutApproval } from "./message-chunks.js";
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

/** What a transport remembers of a chat. */
class ChatState<Message> {
  /** The turn whose answer the last load left out. It may have finished since. */
  leftOut: Turn<Message> | undefined;
  /** How far the messages' calls are known to have got in the stream, by message ID. */
  storedProgress = new Map<string, string>();
  /** The token streams of the answers that the page has, and has not seen finished, by message ID. */
  readonly unfinished = new Map<string, string>();
  /** Settles once the last message has been posted, and the last stop has found its turns. Neither overtakes the other. */
  posting: Promise<unknown> | undefined;
  stopping: Promise<unknown> | undefined;
}

type SendOptions<Message extends UIMessage> = Parameters<ChatTransport<Message>["sendMessages"]>[0];

const DEFAULT_PAGE_MESSAGES = 20;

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
      if (given.size === 0) {
        chat.leftOut = turns.at(-1)?.isDone ? undefined : turns.at(-1);
        chat.storedProgress.clear();
        chat.unfinished.clear();
      }
      progressById(messages).forEach((progress, id) => chat.storedProgress.set(id, progress));
      const ids = new Set(messages.map(({ id }) => id));
      for (const { answer, isDone, tokens, posted } of turns) {
        if (answer && ids.has(answer.id) && !isDone && tokens)
          chat.unfinished.set(answer.id, tokens);
        for (const { answer } of posted.rescues ?? [])
          if (ids.has(answer.id)) chat.unfinished.delete(answer.id);
      }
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
    const history = new ChatHistory(this.#client, this.#streamOf(chatId));
    const found = Promise.resolve(chat.posting).then(() => history.newestTurns());
    chat.stopping = Promise.allSettled([chat.stopping, found]).then(() => {});
    const running = (await found).flatMap(({ isDone, tokens }) => (!isDone && tokens) || []);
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
    chat.leftOut = undefined;
    const progress = progressById(options.messages);
    const messages = withMarks(options, chat, progress);
    const rescued = [...chat.unfinished.keys()];
    // An abort leaves the request alone: the route may begin the answer anyway, and a stop must find that.
    const posted = Promise.resolve(chat.stopping).then(async () => {
      await this.#dropNeedlessRescues(options.chatId, messages.at(-1));
      const response = await super.sendMessages({ ...options, messages, abortSignal: undefined });
      const address: TurnAddress = await new Response(response as ReadableStream).json();
      chat.storedProgress = progress;
      rescued.forEach((id) => chat.unfinished.delete(id));
      return address;
    });
    chat.posting = Promise.allSettled([chat.posting, posted]).then(() => {});
    return this.#answerStream(chat, await unlessAborted(posted, abortSignal));
  }

  override async reconnectToStream({
    chatId,
  }: Parameters<ChatTransport<Message>["reconnectToStream"]>[0]) {
    const chat = this.#stateOf(chatId);
    const stream = this.#streamOf(chatId);
    const turn =
      chat.leftOut ?? (await new ChatHistory<Message>(this.#client, stream).newestTurns()).at(-1);
    if (!turn || turn.isDone) return null;
    return this.#answerStream(chat, { stream, turn: turn.number, tokens: turn.tokens }, turn);
  }

  /** The response has no chunks, but the address that `sendMessages` reads them from. */
  protected override processResponseStream(body: ReadableStream<Uint8Array>) {
    return body as ReadableStream as ReadableStream<UIMessageChunk>;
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

  /** The SDK builds a `replayed` answer afresh, so a replay begins with what the answer continues. */
  #answerStream(
    chat: ChatState<Message>,
    address: TurnAddress,
    replayed?: Turn<Message>,
  ): ReadableStream<UIMessageChunk> {
    const cancelled = new AbortController();
    const options = { offset: replayed?.offset, stallMs: this.#stallMs, signal: cancelled.signal };
    const reader = new AnswerReader(this.#client, address, options);
    async function* answer(): AsyncGenerator<UIMessageChunk> {
      const continued = replayed && continuedBy(replayed.posted);
      if (continued) yield* messageChunks(continued);
      let id: string | undefined;
      for await (const chunk of reader.chunks()) {
        if (chunk.type === "start") id = chunk.messageId;
        if (id && address.tokens) chat.unfinished.set(id, address.tokens);
        yield replayed ? withoutApproval(chunk) : chunk;
      }
      if (id) chat.unfinished.delete(id);
      if (chat.leftOut === replayed) chat.leftOut = undefined;
    }
    const chunks = answer();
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

/** For each message, a text that changes whenever one of its calls gets further. */
function progressById(messages: UIMessage[]): Map<string, string> {
  const calls = ({ parts }: UIMessage) => parts.filter(isToolUIPart);
  return new Map(
    messages.map((it) => [it.id, `${calls(it).map(({ state }) => progressOf(state))}`]),
  );
}

/** The messages to post. The last has the marks that tell a reader what its turn does to the others. */
function withMarks<Message extends UIMessage>(
  { messages, trigger, messageId }: Omit<SendOptions<Message>, "abortSignal">,
  chat: ChatState<Message>,
  progress: Map<string, string>,
): PostedMessage<Message>[] {
  if (messages.length === 0) return [];
  const earlier = messages.slice(0, -1);
  const last: PostedMessage<Message> = { ...messages.at(-1)! };
  const amends = earlier
    .map(({ id, parts }) => ({ id, parts: parts.filter(isToolUIPart) }))
    .filter(
      ({ id, parts }) => parts.length > 0 && chat.storedProgress.get(id) !== progress.get(id),
    );
  if (amends.length > 0) last.amends = amends;
  const rescues = earlier.flatMap((answer) => {
    const tokens = chat.unfinished.get(answer.id);
    return tokens ? { tokens, answer } : [];
  });
  if (rescues.length > 0) last.rescues = rescues;
  if (trigger === "regenerate-message" || messageId !== undefined) last.repeats = true;
  if (trigger === "regenerate-message" && last.role === "assistant") last.regenerates = true;
  const continues = earlier.find(({ id }) => id === messageId);
  if (trigger === "submit-message" && continues?.role === "assistant") last.continues = continues;
  return [...earlier, last];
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
