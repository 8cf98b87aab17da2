// How a chat is stored.
//
// A turn is two records in the chat's stream: the message, and then its whole answer. Meanwhile the answer's
// chunks go to a stream of their own, `CHAT/tokens/ID`, which pages tail and which expires. Closing that
// stream stops the answer.

import type { UIMessage, UIMessageChunk } from "ai";

import { replaceLeaves } from "./json.js";

/**
 * A record of a chat. A turn is named by the number of its `message`, since two turns may be written at
 * once. Its chunks are in the chat only if it has no `tokens`, or if its answer was too large for one record.
 * Release 0.2.0 wrote a `rescue` that was too large to go with its message as a record of its own.
 */
export type ChatRecord =
  | MessageRecord
  | { turn: number; piece: string }
  | { turn: number; chunk: UIMessageChunk }
  | { turn: number; rescue: Rescue<UIMessage> }
  | { turn: number; done: true; answer?: UIMessage };

export interface MessageRecord {
  message: UIMessage;
  tokens?: string;
  /** The marks of these names. They stand beside the message, since pages of 0.2.0 would keep them as parts of that. */
  follows?: PostedMessage<UIMessage>[];
  requests?: string[];
  drops?: string[];
  afterTurn?: number | null;
  /** The mark of this name, if the route has heeded it: see `isOvertaken`. */
  ifNext?: number;
  /** The message and its marks were too large for a record. Their JSON follows in this many pieces, and the turn counts once all are there. */
  pieces?: number;
}

/**
 * Whether other records have come between a page's look at the chat and the end of its message, which has the
 * number `last`. Such a turn is void: its route keeps no answer, and readers skip it. So of two pages that
 * continue an answer at once, only one runs its tools, and the route needs no right to read in order to know which.
 */
export function isOvertaken({ ifNext, pieces = 0 }: MessageRecord, last: number): boolean {
  return ifNext !== undefined && last !== ifNext + pieces;
}

/** Whether `value` has the shape of a chat's record. Other programs may write to the stream too, and readers skip theirs. */
export function isChatRecord(value: unknown): value is ChatRecord {
  if (!isObject(value)) return false;
  if ("message" in value) {
    const { message, follows, requests, drops, tokens, pieces = 0 } = value;
    return (
      isObject(message) &&
      isPostedMessage({ follows, requests, drops, ...message }) &&
      (tokens === undefined || isText(tokens)) &&
      typeof pieces === "number"
    );
  }
  if ("piece" in value) return isText(value.piece);
  if ("chunk" in value) return hasType(value.chunk);
  if ("rescue" in value) return isRescue(value.rescue);
  return value.done === true && (value.answer === undefined || hasParts(value.answer));
}

export function isPostedMessage(value: unknown): value is PostedMessage<UIMessage> {
  if (!hasParts(value)) return false;
  const { amends = [], continues, rescues = [], follows = [], requests = [], drops = [] } = value;
  return (
    [amends].flat().every(hasParts) &&
    (continues === undefined || hasParts(continues)) &&
    isListOf(rescues, isRescue) &&
    isListOf(follows, isPostedMessage) &&
    isListOf(requests, isText) &&
    isListOf(drops, isText)
  );
}

type Fields = Record<string, unknown>;
const isObject = (it: unknown): it is Fields => typeof it === "object" && it !== null;
const isText = (it: unknown) => typeof it === "string";
const isListOf = (it: unknown, isItem: (item: unknown) => boolean) =>
  Array.isArray(it) && it.every(isItem);
const hasType = (it: unknown) => isObject(it) && isText(it.type);
const hasParts = (it: unknown): it is Fields => isObject(it) && isListOf(it.parts, hasType);
const isRescue = (it: unknown) => isObject(it) && hasParts(it.answer);

/** A record of a token stream. An empty one only creates the stream, closes it, or finds out whether it is closed. */
export interface TokenRecord {
  chunk?: UIMessageChunk;
  /** The answer is in the chat. */
  done?: true;
}

/** What a route tells the page: the chat's stream, the turn's number, and the ID of its token stream. */
export interface TurnAddress {
  stream: string;
  turn: number;
  tokens?: string;
  /** The turn is void. The page looks at the chat again, and may post once more. */
  isOvertaken?: true;
}

/**
 * A message as the page posts it. A route stores only the last, so that one brings along the tool calls of
 * earlier answers, to which the page may have added results. Older records have one answer, and no array.
 */
export type PostedMessage<Message> = Message & {
  amends?: Amendment | Amendment[];
  /** Marks a message that has been posted before, as in an edit or a regeneration. */
  repeats?: true;
  /** Marks a message behind which the page has dropped all, to regenerate that. */
  regenerates?: true;
  /** Tells an edit, a regeneration or a continuation from the message's other posts. In `follows`, it names each post that has failed. */
  requests?: string[];
  /** The IDs of the messages that the page has dropped for an edit or a regeneration. */
  drops?: string[];
  /** The earlier answer that the page continues, instead of replying to this message. */
  continues?: Message;
  /** The answers that the page has not seen finished. If their writers have died, these outlast the tokens. */
  rescues?: Rescue<Message>[];
  /** The earlier messages whose own requests have failed, so that the chat may lack them. */
  follows?: PostedMessage<Message>[];
  /** The newest turn that the page had loaded or posted: -1 for none, and null if unknown. If this one is stored late, a later one may follow it. */
  afterTurn?: number | null;
  /** Where the chat ended when the page found that it had seen all that this post continues or drops. */
  ifNext?: number;
};
export type Rescue<Message> = { tokens: string; answer: Message };
export type Amendment = Pick<UIMessage, "id" | "parts">;

/** Refuses a post that could replace what its page has not seen. */
export const CHAT_HAS_GONE_ON =
  "This chat has gone on since the page read it. Load the chat again.";

/** The most turns that one request stops. */
export const MAX_STOPPED_TURNS = 16;

export function tokenStream(chat: string, tokens: string): string {
  return `${chat}/tokens/${tokens}`;
}

export function withoutMarks<Message extends UIMessage>(posted: PostedMessage<Message>): Message {
  const { amends, repeats, regenerates, continues, rescues, ...rest } = posted;
  const { follows, requests, drops, afterTurn, ifNext, ...message } =
    rest as PostedMessage<Message>;
  return message as Message;
}

/** A message's first post is named by the message's ID. */
export function requestsOf(posted: PostedMessage<UIMessage>): string[] {
  return posted.requests ?? (posted.repeats || continuedBy(posted) ? [] : [posted.id]);
}

export function isSameMessage(one: UIMessage, other: UIMessage | undefined): boolean {
  return one.id === other?.id && JSON.stringify(one.parts) === JSON.stringify(other.parts);
}

/** The answer that a turn continues, if it does not begin a new one. */
export function continuedBy<Message extends UIMessage>(
  posted: PostedMessage<Message>,
): Message | undefined {
  if (posted.continues) return posted.continues;
  return posted.role === "assistant" && !posted.regenerates ? withoutMarks(posted) : undefined;
}

/** The SDK cannot post a message that has a `bigint`, and every number that it has stored was a `number`. */
export function withoutBigInts<T extends object>(value: T): T {
  replaceLeaves(value, (leaf) => (typeof leaf === "bigint" ? Number(leaf) : leaf));
  return value;
}
