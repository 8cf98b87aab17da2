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

import { CallLedger } from "./chat-call-ledger.js";
import {
  type PageChat,
  wholeAnswer,
  withDecisionsMade,
  withEachCallOnce,
} from "./chat-delivery.js";
import { ChatFollower, type FollowedChat } from "./chat-follower.js";
import { ChatHistory } from "./chat-history.js";
import { limitAutomaticPosts, noticeGivenMessages, senderOf, signRequests } from "./chat-hooks.js";
import { AnswerReader } from "./chat-reader.js";
import {
  CHAT_HAS_GONE_ON,
  continuedBy,
  MAX_STOPPED_TURNS,
  type PostedMessage,
  requestsOf,
  type TokenRecord,
  tokenStream,
  type TurnAddress,
} from "./chat-records.js";
import type { SeenHistory } from "./chat-seen.js";
import { ChatLoad, ChatState, type FollowedTurn, type SendOptions } from "./chat-state.js";
import type { Freshet } from "./client.js";
import { hasCode } from "./error.js";
import { checkOptions } from "./options.js";
import { BUSY_PAGE_LOOK_MS, DEFAULT_STALL_MS, sleep } from "./timing.js";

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
  /** An answer fails once its model has been silent for this long: 5 minutes by default. */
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
const NEXT_STEP = "next step";

/** What a page had seen when its user acted. A post is checked against this, however long it takes. */
interface Sight {
  seen: SeenHistory;
  unfinished: ReadonlyMap<string, string>;
}

/** A transport for `useChat`. It posts messages as the default one does, and reads from Freshet. */
export class FreshetChatTransport<
  Message extends UIMessage = UIMessage,
> extends HttpChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #client: Freshet;
  readonly #streamOf: (chatId: string) => string;
  readonly #stallMs: number;
  readonly #stopApi: string;
  /** The state of each of the SDK's chats that has been attached. */
  readonly #pages = new WeakMap<object, ChatState<Message>>();
  /** By chat ID: the state of the page that has last taken over, posted or run a call. It has the first pick of calls. */
  readonly #chats = new Map<string, ChatState<Message>>();
  /** By chat ID: the application's latest load. */
  readonly #loads = new Map<string, ChatLoad<Message>>();
  readonly #ledger = new CallLedger();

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

  /**
   * Shows the transport the SDK's chat that uses it. A resumption needs this, since the SDK tells a transport nothing
   * of the page then. While this chat reads an answer, an earlier chat with that ID leaves it the answer's calls,
   * if this one is new and the earlier one has had none of them.
   */
  attach(chat: PageChat<Message>): void {
    const earlier = this.#stateOf(chat.id);
    const known = this.#pages.get(chat);
    // A chat may have posted before it is attached.
    const hasPosted = !earlier.page && earlier.posting;
    const state = known ?? (hasPosted ? earlier : this.#newState());
    // A chat that is only attached again interrupts no other. And the next step needs all of an answer's results in one page.
    const staysWithEarlier = earlier.isReading && (known || earlier.hasMetCall);
    if (!staysWithEarlier) this.#chats.set(chat.id, state);
    const noteGiven = (lastBefore?: Message) =>
      state.noteGiven(chat.messages, this.#loads.get(chat.id), lastBefore);
    if (known) return noteGiven();

    if (state !== earlier) state.succeed(earlier, chat.messages, this.#loads.get(chat.id));
    state.seen.noteMessages(chat.messages);
    state.page = chat;
    this.#pages.set(chat, state);
    signRequests(chat);
    noticeGivenMessages(chat, noteGiven);
    limitAutomaticPosts(chat, (messages) => state.mayGoOnFrom(messages));
  }

  /**
   * Like `attach`, and also keeps the chat up to date with other tabs and devices: their questions, their answers as
   * those are written, and their edits. Returns the function that ends this. `onError` gets an error that has ended it.
   */
  follow(
    chat: FollowedChat<Message>,
    options: { onError?: (error: unknown) => void } = {},
  ): () => void {
    checkOptions("a transport's follow", options);
    const { onError = console.error } = options;
    this.attach(chat);
    const ending = new AbortController();
    const [stream, state] = [this.#streamOf(chat.id), this.#pages.get(chat)!];
    const follower = new ChatFollower(this.#client, stream, state, chat, ending.signal);
    follower.run().catch((error) => ending.signal.aborted || onError(error));
    return () => ending.abort();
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
    const history = new ChatHistory<Message>(this.#client, this.#streamOf(chatId));
    const newest = await history.messagesBefore(new Set(), size);
    const load = new ChatLoad(history, newest.messages, newest.turns);
    this.#loads.set(chatId, load);
    // An attached chat tells when it is given these messages. A chat that is not attached cannot.
    if (!this.#stateOf(chatId).page) this.#stateOf(chatId).show(load);
    const toPage = ({ messages, hasOlder }: typeof newest, later: Message[]) => {
      if (!hasOlder) return { messages };
      const given = [...messages, ...later];
      // Calls take turns, since they share what has been read.
      let page: Promise<ChatPage<Message>> | undefined;
      const older = () => (page ??= loadBefore(given).finally(() => (page = undefined)));
      return { messages, older };
    };
    const loadBefore = async (given: Message[]): Promise<ChatPage<Message>> => {
      while (!load.shownIn?.hasAllMessages) {
        // If a follower has loaded the page again since, the older messages must be as new as the page's.
        const reloaded = load.shownIn?.reloaded;
        const ids = new Set([...given, ...(reloaded?.messages ?? [])].map(({ id }) => id));
        const page = await (reloaded?.history ?? history).messagesBefore(ids, size);
        if (load.shownIn?.reloaded !== reloaded) continue;
        load.add(page.messages, page.turns);
        return toPage(page, given);
      }
      return { messages: [] };
    };
    return toPage(newest, []);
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
    const chat = this.#stateBehind(options);
    this.#chats.set(options.chatId, chat);
    const { messages, confirm } = chat.prepare(options);
    const [seen, unfinished] = [chat.seen.snapshot(), new Map(chat.unfinished)];
    chat.openRequests++;
    // An abort leaves the request alone: the route may begin the answer anyway, and a stop must find that.
    const posted = Promise.resolve(chat.stopping).then(async () => {
      await this.#dropNeedlessRescues(options.chatId, messages.at(-1));
      for (const request of messages.slice(-1).flatMap(requestsOf))
        await this.#ledger.open(request);
      const sight = { seen: await seen, unfinished };
      const { stream, turn: number, tokens } = await this.#post({ ...options, messages }, sight);
      confirm(number);
      chat.unread = { number, tokens, posted: messages.at(-1)! };
      return { stream, turn: chat.unread };
    });
    chat.posting = Promise.allSettled([chat.posting, posted]).then(() => void chat.openRequests--);
    const answer = unlessAborted(posted, abortSignal).then(({ stream, turn }) =>
      this.#answerStream(options.chatId, chat, stream, turn),
    );
    const ended = answer.then(({ ended }) => unlessAborted(ended, abortSignal));
    chat.reading = Promise.allSettled([chat.posting, ended]).then(() => {});
    return (await answer).chunks;
  }

  override async reconnectToStream(
    request: Parameters<ChatTransport<Message>["reconnectToStream"]>[0],
  ) {
    const chat = this.#stateBehind(request);
    const stream = this.#streamOf(request.chatId);
    const { page } = chat;
    if (!page) throw new Error("Call transport.attach(chat) before the chat resumes.");
    // Two readers of an answer would overwrite each other's copies, and both would post its continuation.
    // So a resumption waits for the page's own requests, also for any that begins meanwhile.
    chat.openRequests++;
    try {
      for (;;) {
        const { reading } = chat;
        await reading;
        const history = new ChatHistory<Message>(this.#client, stream);
        const newest = chat.unread ? undefined : await history.newestTurn();
        if (chat.reading !== reading) continue;
        if (newest && !chat.unread) chat.adopt(newest, page.messages);
        return chat.unread
          ? this.#answerStream(request.chatId, chat, stream, chat.unread, page).chunks
          : null;
      }
    } finally {
      chat.openRequests--;
    }
  }

  /** The response has no chunks, but the address that `sendMessages` reads them from. */
  protected override processResponseStream(body: ReadableStream<Uint8Array>) {
    return body as ReadableStream as ReadableStream<UIMessageChunk>;
  }

  /** Posts the messages. The turn counts only if the chat still ends where it did when the post was checked. */
  async #post(
    options: Omit<SendOptions<Message>, "abortSignal">,
    sight: Sight,
  ): Promise<TurnAddress> {
    // A void turn overtakes other pages' posts in its turn, so pages that repeated at once would keep each other out.
    const backoff = this.#client.cluster.backoff();
    do {
      const last = options.messages.at(-1);
      const messages = last
        ? [...options.messages.slice(0, -1), await this.#checked(options.chatId, last, sight)]
        : [];
      const response = await super.sendMessages({ ...options, messages, abortSignal: undefined });
      const address: TurnAddress = await new Response(response as ReadableStream).json();
      if (!address.isOvertaken) return address;
    } while (await backoff.pause());
    throw new Error("The chat keeps changing, so nothing has been stored. Try again.");
  }

  /** `posted` as the chat may store it now. It throws if that would continue or drop what the page has not seen. */
  async #checked(
    chatId: string,
    posted: PostedMessage<Message>,
    { seen, unfinished }: Sight,
  ): Promise<PostedMessage<Message>> {
    const history = new ChatHistory<Message>(this.#client, this.#streamOf(chatId));
    const checked = { ...posted };
    const continued = continuedBy(posted);
    if (continued) await history.checkContinuation(continued, unfinished.get(continued.id));
    if (posted.drops) {
      const dropped = await history.droppedBy(posted, seen);
      if (!dropped) throw new Error(CHAT_HAS_GONE_ON);
      checked.drops = [...new Set([...posted.drops, ...dropped])];
    }
    // An edit or a regeneration that has failed comes along only if it could be posted now.
    for (const earlier of posted.follows ?? []) {
      if (earlier.drops && !(await history.droppedBy(earlier, seen)))
        checked.follows = checked.follows!.filter((it) => it !== earlier);
    }
    return { ...checked, ifNext: history.next };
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
    if (!this.#chats.has(chatId)) this.#chats.set(chatId, this.#newState());
    return this.#chats.get(chatId)!;
  }

  /** The state of the chat that has made `request`. A chat that is not attached is known only by its ID. */
  #stateBehind(request: { chatId: string }): ChatState<Message> {
    const sender = senderOf(request);
    return (sender && this.#pages.get(sender)) ?? this.#stateOf(request.chatId);
  }

  #newState(): ChatState<Message> {
    return new ChatState(({ posted }) => {
      const [request] = requestsOf(posted);
      return request !== undefined && this.#ledger.has(request);
    });
  }

  /**
   * Whether one of a turn's duties, which are its calls and its next step, is left for `chat`. That waits while the page
   * with the first pick may yet get there. So no duty is lost with a page that stops reading.
   */
  async #isLeftFor(
    chatId: string,
    chat: ChatState<Message>,
    turn: FollowedTurn<Message>,
    duty: string,
    signal: AbortSignal,
  ): Promise<boolean> {
    while (chat.isOwn(turn) && !signal.aborted) {
      const first = this.#stateOf(chatId);
      if (first === chat || !first.mayRead(turn)) return true;
      if (first.hasMet(turn, duty)) break;
      await sleep(BUSY_PAGE_LOOK_MS, signal).catch(() => {});
    }
    return false;
  }

  /** A turn's chunks, and when the page has stopped reading them. If the page is `resuming`, they make the whole answer. */
  #answerStream(
    chatId: string,
    chat: ChatState<Message>,
    stream: string,
    turn: FollowedTurn<Message>,
    resuming?: PageChat<Message>,
  ): { chunks: ReadableStream<UIMessageChunk>; ended: Promise<void> } {
    const { number, tokens, offset, posted } = turn;
    const cancelled = new AbortController();
    const options = { offset, stallMs: this.#stallMs, signal: cancelled.signal };
    const reader = new AnswerReader(this.#client, { stream, turn: number, tokens }, options);
    const continued = continuedBy(posted);
    const [request] = requestsOf(posted);
    const isLeft = (duty: string) => this.#isLeftFor(chatId, chat, turn, duty, cancelled.signal);
    const take = async (call: string) => {
      if (!(await isLeft(call))) return false;
      const isTaken = await this.#ledger.take(request!, call);
      chat.noteMet(turn, call);
      if (isTaken) this.#chats.set(chatId, chat);
      return isTaken;
    };
    chat.lastRead = number;
    chat.seen.noteReading(turn, () => reader.shown(continued));
    let hasEnded = false;
    const noteEnd = async () => {
      const shown = await reader.shown(continued);
      if (shown) chat.noteStored(shown);
      const isNextStepLeft = await isLeft(NEXT_STEP);
      if (cancelled.signal.aborted || hasEnded) return;
      hasEnded = true;
      chat.noteAnswerEnd(isNextStepLeft && chat.isOwn(turn));
      chat.seen.noteTurn(turn, true);
      // The chat decides what becomes of the failed posts that come along with a message.
      chat.turnsRead.set(number, resuming || posted.follows ? "resumed" : "posted");
      if (chat.unread === turn) chat.unread = undefined;
      if (isNextStepLeft) this.#ledger.close(request!);
    };
    async function* answer(): AsyncGenerator<UIMessageChunk> {
      let id: string | undefined;
      for await (const chunk of withEachCallOnce(reader.chunks(), take)) {
        if (chunk.type === "start") id = chunk.messageId;
        if (id && tokens) chat.unfinished.set(id, tokens);
        // The SDK reads no further than these.
        if (chunk.type === "abort" || chunk.type === "error") await noteEnd();
        yield chunk;
      }
      if (id) chat.unfinished.delete(id);
      await noteEnd();
    }
    let chunks = answer();
    if (resuming) {
      if (continued) chat.noteStored(continued);
      chat.leaveNextStep();
      const callsShown = (id: string) => {
        chat.seen.noteMessages(resuming.messages);
        return chat.seen.callsOf(id);
      };
      chunks = withDecisionsMade(wholeAnswer(continued, chunks, callsShown), resuming);
    }
    let end: () => void;
    const ended = new Promise<void>((resolve) => (end = resolve));
    const source: UnderlyingDefaultSource<UIMessageChunk> = {
      async pull(output) {
        const { done, value } = await chunks.next().catch((error) => {
          end();
          throw error;
        });
        if (!done) return output.enqueue(value);
        end();
        output.close();
      },
      cancel() {
        end();
        cancelled.abort();
        chunks.return(undefined).catch(() => {});
      },
    };
    // Nothing is read ahead, since an error would drop the chunks that are queued.
    return { chunks: new ReadableStream(source, { highWaterMark: 0 }), ended };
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
