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
 * A `rescue` is one of its message's that was too large to go with that.
 */
export type ChatRecord =
  | { message: UIMessage; tokens?: string }
  | { turn: number; chunk: UIMessageChunk }
  | { turn: number; rescue: Rescue<UIMessage> }
  | { turn: number; done: true; answer?: UIMessage };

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
}

/**
 * A message as the page posts it. A route stores only the last, so that one brings along the tool calls of
 * earlier answers, to which the page may have added results. Older records have one answer, and no array.
 */
export type PostedMessage<Message> = Message & {
  amends?: Amendment | Amendment[];
  /** Marks a message that has been posted before, as in an edit or a regeneration. */
  repeats?: true;
  /** Marks an answer behind which the page has dropped all, to regenerate it. */
  regenerates?: true;
  /** The earlier answer that the page continues, instead of replying to this message. */
  continues?: Message;
  /** The answers that the page has not seen finished. If their writers have died, these outlast the tokens. */
  rescues?: Rescue<Message>[];
};
export type Rescue<Message> = { tokens: string; answer: Message };
export type Amendment = Pick<UIMessage, "id" | "parts">;

/** The most turns that one request stops. */
export const MAX_STOPPED_TURNS = 16;

export function tokenStream(chat: string, tokens: string): string {
  return `${chat}/tokens/${tokens}`;
}

export function withoutMarks<Message extends UIMessage>(posted: PostedMessage<Message>): Message {
  const { amends, repeats, regenerates, continues, rescues, ...message } = posted;
  return message as Message;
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
