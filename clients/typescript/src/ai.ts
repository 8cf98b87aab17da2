// Chats of the Vercel AI SDK, each kept in one stream.
//
// The application's server stores an answer with `storeAnswer`, and responds only with where it
// begins. The page's `FreshetChatTransport` tails it from Freshet. So an answer outlives the request
// that asked for it, a reload of the page, and any node.

import {
  type ChatTransport,
  generateId,
  HttpChatTransport,
  type HttpChatTransportInitOptions,
  isToolUIPart,
  readUIMessageStream,
  type UIMessage,
  type UIMessageChunk,
} from "ai";

import type { Freshet } from "./client.js";
import { hasCode } from "./error.js";
import { replaceLeaves } from "./json.js";
import { messageChunks, withoutApproval } from "./message-chunks.js";
import type { Producer } from "./producer.js";
import { offsetAt, type Position, type StreamRecord } from "./records.js";
import { startTimer } from "./timing.js";

/**
 * A record of a chat. A turn is a `message`, the chunks of its answer, and `done`. It is named by the
 * number of its first record, since two turns may be written at once.
 */
export type ChatRecord =
  { message: UIMessage } | { turn: number; chunk: UIMessageChunk } | { turn: number; done: true };

/**
 * A message as the page posts it. A route stores only the last, so that one brings along the tool calls of
 * earlier answers, to which the page may have added results. Older records have one answer, and no array.
 */
type PostedMessage<Message> = Message & {
  amends?: Amendment | Amendment[];
  /** Marks an answer behind which the page has dropped all, to regenerate it. */
  regenerates?: true;
  /** The earlier answer that the page continues, instead of replying to this message. */
  continues?: Message;
};
type Amendment = Pick<UIMessage, "id" | "parts">;

/** The answer that a turn continues, if it does not begin a new one. */
function continuedBy<Message extends UIMessage>(posted: PostedMessage<Message>) {
  const { amends, regenerates, continues, ...message } = posted;
  if (continues) return continues;
  return posted.role === "assistant" && !regenerates ? (message as Message) : undefined;
}

/** A turn's number and its offset, which a later chat of the same name refuses. */
type TurnStart = { turn: number; offset: string };

function startOf(turn: number, records: StreamRecord[]): TurnStart {
  return { turn, offset: offsetAt(turn, records[0]!.nextOffset) };
}

/** How far a tool's call has got. All of its outcomes count alike. */
function progressOf(state: string): number {
  const steps = ["input-streaming", "input-available", "approval-requested", "approval-responded"];
  return steps.includes(state) ? steps.indexOf(state) : steps.length;
}

/** For each message, a text that changes whenever one of its calls gets further. */
function progressById(messages: UIMessage[]): Map<string, string> {
  const calls = ({ parts }: UIMessage) => parts.filter(isToolUIPart);
  return new Map(
    messages.map((it) => [it.id, `${calls(it).map(({ state }) => progressOf(state))}`]),
  );
}

function withMessageId(chunk: UIMessageChunk, messageId: string | undefined): UIMessageChunk {
  return chunk.type === "start" ? { ...chunk, messageId } : chunk;
}

/** Takes from a page's copy of an answer only the calls that have got further, since it may be behind. */
function withToolResults<Message extends UIMessage>(stored: Message, copy: Amendment): Message {
  const calls = copy.parts.filter(isToolUIPart);
  const parts = stored.parts.map((part) => {
    if (!isToolUIPart(part)) return part;
    // Calls of different steps may have the same ID, so each is matched once, in order.
    const place = calls.findIndex(({ toolCallId }) => toolCallId === part.toolCallId);
    const [call] = place < 0 ? [] : calls.splice(place, 1);
    return call && progressOf(call.state) > progressOf(part.state) ? call : part;
  });
  return { ...stored, parts };
}

/** What the SDK's own transport would deliver. A `NaN` in a tool's result must not end the answer. */
function asTheSdkSends<T>(value: T): T {
  return JSON.parse(JSON.stringify(value));
}

/** The SDK cannot post a message that has a `bigint`, and every number that it has stored was a `number`. */
function withoutBigInts(record: StreamRecord<ChatRecord>): StreamRecord<ChatRecord> {
  replaceLeaves(record.value, (leaf) => (typeof leaf === "bigint" ? Number(leaf) : leaf));
  return record;
}

/** How long a reader waits for an answer's next chunk, by default, before it gives up on its writer. */
const DEFAULT_STALL_MS = 300_000;
/** How many of a chat's last records are read at first, in search of its last message. */
const FIRST_SEARCH_RECORDS = 256;

/**
 * Stores `message`, the last of a request's messages, and begins to store its answer. Send `response`
 * to the page, and keep the process alive until `stored` has settled.
 */
export async function storeAnswer(options: {
  producer: Producer<ChatRecord>;
  stream: string;
  message: UIMessage;
  /** Such as `streamText(...).toUIMessageStream()`. */
  answer: AsyncIterable<UIMessageChunk>;
}): Promise<{ response: Response; stored: Promise<void> }> {
  const { producer, stream, message, answer } = options;
  // The turn's number means something else in a later stream of the name. A turn that breaks off has
  // no `done`, so the chat can go on behind it.
  const sequence = { standsAlone: true };
  const turn = await producer.append(stream, { message: asTheSdkSends(message) }, { sequence });
  // Every reader must give the answer the same ID, or it would be shown twice after a reload.
  // The SDK begins an answer afresh when its ID changes, so the first `start` has the last word.
  let messageId = continuedBy(message)?.id ?? generateId();
  // A route does not know of an earlier answer that continues, and may give it the last one's ID.
  const mayRename = !("continues" in message);

  async function* records(): AsyncGenerator<ChatRecord> {
    try {
      let isFirst = true;
      for await (const chunk of answer) {
        if (isFirst && chunk.type !== "start") yield { turn, chunk: { type: "start", messageId } };
        if (isFirst && chunk.type === "start" && mayRename)
          messageId = chunk.messageId || messageId;
        isFirst = false;
        yield { turn, chunk: asTheSdkSends(withMessageId(chunk, messageId)) };
      }
    } catch (error) {
      // The error itself may hold secrets, so it goes only to the caller.
      yield { turn, chunk: { type: "error", errorText: "The answer could not be finished." } };
      yield { turn, done: true };
      throw error;
    }
    yield { turn, done: true };
  }
  const stored = producer.appendAll(stream, records(), { sequence });
  return { response: Response.json({ stream, turn }), stored };
}

export interface FreshetChatTransportOptions<Message extends UIMessage> extends Omit<
  HttpChatTransportInitOptions<Message>,
  "prepareReconnectToStreamRequest"
> {
  /** A client whose token may read the chat's stream. */
  client: Freshet;
  /** The name of a chat's stream: `chats/ID` by default. */
  streamOf?: (chatId: string) => string;
  /** An answer fails once its writer has been silent for this long: 5 minutes by default. */
  stallMs?: number;
}

/** A transport for `useChat`. It posts messages as the default one does, and reads from Freshet. */
export class FreshetChatTransport<
  Message extends UIMessage = UIMessage,
> extends HttpChatTransport<Message> {
  readonly resumeStreamIsReplay = true;
  readonly #client: Freshet;
  readonly #streamOf: (chatId: string) => string;
  readonly #stallMs: number;
  /** For each chat, the turn whose answer `loadMessages` left out. It may have finished since. */
  readonly #turnsLeftOut = new Map<string, TurnStart>();
  /** For each chat, how far its messages' calls are known to have got in the stream, by message ID. */
  readonly #storedProgress = new Map<string, Map<string, string>>();

  constructor({ client, streamOf, stallMs, ...options }: FreshetChatTransportOptions<Message>) {
    super(options);
    this.#client = client;
    this.#streamOf = streamOf ?? ((chatId) => `chats/${chatId}`);
    this.#stallMs = stallMs ?? DEFAULT_STALL_MS;
  }

  /** A chat's messages so far. If the last answer is unfinished, `resumeStream` brings it. */
  async loadMessages(chatId: string): Promise<Message[]> {
    const turns = new Map<
      number,
      { posted: PostedMessage<Message>; chunks: UIMessageChunk[]; done: boolean }
    >();
    const records = await this.#records(chatId);
    for (const { seq, value } of records) {
      if ("message" in value) {
        turns.set(seq, { posted: value.message as Message, chunks: [], done: false });
        continue;
      }
      // A turn is missing if its beginning has been trimmed.
      const turn = turns.get(value.turn);
      if (turn && "chunk" in value) turn.chunks.push(value.chunk);
      else if (turn) turn.done = true;
    }

    const messages: Message[] = [];
    // An edit or a regeneration repeats an ID, and replaces all from there on. An answer that
    // continues replaces only itself, since its page may not know of the later turns.
    const put = (message: Message, dropsRest = false) => {
      const place = messages.findIndex(({ id }) => id === message.id);
      if (place < 0) messages.push(message);
      else messages.splice(place, dropsRest ? Infinity : 1, message);
    };
    const lastTurn = [...turns.keys()].at(-1);
    this.#turnsLeftOut.delete(chatId);
    for (const [turn, { posted, chunks, done }] of turns) {
      const { amends = [], regenerates, continues, ...fields } = posted;
      const message = fields as Message;
      for (const copy of [amends].flat()) {
        const place = messages.findIndex(({ id }) => id === copy.id);
        if (place >= 0) messages[place] = withToolResults(messages[place]!, copy);
      }
      if (continues) {
        // The turn is not about the last message, of which the stream may have a later version.
        const stored = messages.find(({ id }) => id === message.id);
        put(continues);
        put(stored ? withToolResults(stored, message) : message);
      } else {
        put(message, regenerates || message.role !== "assistant");
      }
      if (turn === lastTurn && !done) {
        this.#turnsLeftOut.set(chatId, startOf(turn, records));
        continue;
      }
      const answer = await assemble(continuedBy(posted), chunks);
      // An answer that was stored without an ID must not pass for a repeat of another such.
      if (answer) put({ ...answer, id: answer.id || `turn-${turn}` });
    }
    this.#storedProgress.set(chatId, progressById(messages));
    return messages;
  }

  override async sendMessages(options: Parameters<ChatTransport<Message>["sendMessages"]>[0]) {
    this.#turnsLeftOut.delete(options.chatId);
    const messages: PostedMessage<Message>[] = [...options.messages];
    const progress = progressById(messages);
    const stored = this.#storedProgress.get(options.chatId);
    const amends = messages
      .slice(0, -1)
      .map(({ id, parts }) => ({ id, parts: parts.filter(isToolUIPart) }))
      .filter(({ id, parts }) => parts.length > 0 && stored?.get(id) !== progress.get(id));
    if (amends.length > 0) messages.push({ ...messages.pop()!, amends });
    if (options.trigger === "regenerate-message" && messages.at(-1)?.role === "assistant") {
      messages.push({ ...messages.pop()!, regenerates: true });
    }
    const continues = messages.slice(0, -1).find(({ id }) => id === options.messageId);
    if (options.trigger === "submit-message" && continues?.role === "assistant") {
      messages.push({ ...messages.pop()!, continues });
    }
    const answer = await super.sendMessages({ ...options, messages });
    this.#storedProgress.set(options.chatId, progress);
    return answer;
  }

  override async reconnectToStream({
    chatId,
  }: Parameters<ChatTransport<Message>["reconnectToStream"]>[0]) {
    const start = this.#turnsLeftOut.get(chatId) ?? (await this.#unfinishedTurn(chatId));
    if (start === undefined) return null;
    const forget = () => this.#turnsLeftOut.delete(chatId);
    const stream = this.#streamOf(chatId);
    return this.#tailAnswer(async () => ({ stream, ...start, isReplay: true }), forget);
  }

  protected override processResponseStream(body: ReadableStream<Uint8Array>) {
    return this.#tailAnswer(() => new Response(body).json());
  }

  /** The last turn, unless it is done. The last records may be those of an earlier one. */
  async #unfinishedTurn(chatId: string): Promise<TurnStart | undefined> {
    for (let last = FIRST_SEARCH_RECORDS; ; last *= 8) {
      const records = await this.#records(chatId, last);
      const turn = records.filter(({ value }) => "message" in value).at(-1)?.seq;
      if (records.some(({ value }) => "done" in value && value.turn === turn)) return undefined;
      if (turn !== undefined) return startOf(turn, records);
      if (records.length < last) return undefined;
    }
  }

  /** The records of a chat, or the `last` of them. A chat that has no stream yet has none. */
  async #records(chatId: string, last?: number): Promise<StreamRecord<ChatRecord>[]> {
    const records = [];
    try {
      const stream = this.#streamOf(chatId);
      for await (const record of this.#client.read<ChatRecord>(stream, { last })) {
        records.push(withoutBigInts(record));
      }
    } catch (error) {
      if (!hasCode(error, "not_found")) throw error;
    }
    return records;
  }

  /** Yields a turn's records `from` a position on, and throws once its writer has stopped. */
  async *#followTurn(
    stream: string,
    turn: number,
    from: Position,
    stop: AbortSignal,
  ): AsyncGenerator<ChatRecord> {
    // A silent tail may be this page's fault, or its network's. Only a read that reaches the stream's
    // end, and finds nothing more of the turn, shows that the writer is silent.
    for (let isLive = true; ; isLive = !isLive) {
      stop.throwIfAborted();
      const attempt = new AbortController();
      const abort = () => attempt.abort();
      const watch = () => startTimer(abort, isLive ? this.#stallMs : Infinity);
      const options = { from, signal: attempt.signal };
      let hasNews = false;
      let stopWatching = watch();
      stop.addEventListener("abort", abort);
      try {
        for await (const record of this.#client[isLive ? "tail" : "read"]<ChatRecord>(
          stream,
          options,
        )) {
          const { seq, value } = withoutBigInts(record);
          from = record.nextOffset;
          if (("message" in value ? seq : value.turn) !== turn) continue;
          hasNews = true;
          stopWatching();
          stopWatching = watch();
          yield value;
        }
        if (isLive) return;
        if (!hasNews) throw new Error("The answer's writer has stopped.");
      } catch (error) {
        if (!attempt.signal.aborted) throw error;
      } finally {
        stopWatching();
        stop.removeEventListener("abort", abort);
      }
    }
  }

  /** The SDK builds a replayed message afresh, so a replay begins with what the answer continues. */
  #tailAnswer(
    locate: () => Promise<{ stream: string; turn: number; offset?: string; isReplay?: boolean }>,
    onDone?: () => void,
  ): ReadableStream<UIMessageChunk> {
    const stop = new AbortController();
    const follow = async (output: ReadableStreamDefaultController<UIMessageChunk>) => {
      const { stream, turn, offset, isReplay } = await locate();
      const from = offset ?? turn + 1;
      for await (const value of this.#followTurn(stream, turn, from, stop.signal)) {
        if ("done" in value) break;
        const continued = "message" in value && continuedBy(value.message);
        if (continued) for (const chunk of messageChunks(continued)) output.enqueue(chunk);
        if ("chunk" in value) output.enqueue(isReplay ? withoutApproval(value.chunk) : value.chunk);
      }
      onDone?.();
      output.close();
    };
    return new ReadableStream({
      start: (output) => void follow(output).catch((error) => output.error(error)),
      cancel: () => stop.abort(),
    });
  }
}

/** The answer that `chunks` make, by themselves or as the rest of `continued`. */
async function assemble<Message extends UIMessage>(
  continued: Message | undefined,
  chunks: UIMessageChunk[],
) {
  // An older record's ID may change in mid-answer. Its page went on with the last.
  const id = chunks.flatMap((chunk) => (chunk.type === "start" && chunk.messageId) || []).at(-1);
  const stream = new ReadableStream<UIMessageChunk>({
    start(output) {
      chunks.forEach((chunk) => output.enqueue(withMessageId(chunk, id)));
      output.close();
    },
  });
  let answer: Message | undefined;
  for await (const state of readUIMessageStream({ message: continued, stream })) answer = state;
  return answer;
}
