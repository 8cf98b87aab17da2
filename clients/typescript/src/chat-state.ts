// What a transport remembers of a chat: how its page's messages differ from the stored ones.
//
// The SDK shows a transport the page's messages only when it posts them. So the transport notes what it has
// loaded and read, and marks each posted message with whatever else the chat needs in order to agree with the page.

import type { ChatTransport, UIMessage } from "ai";

import {
  type Call,
  callsAhead,
  callsOf,
  withCallsEnded,
  withCallsOf,
  withOpenCallsHidden,
} from "./chat-calls.js";
import type { Turn } from "./chat-history.js";
import { continuedBy, isSameMessage, type PostedMessage, withoutMarks } from "./chat-records.js";

export type SendOptions<Message extends UIMessage> = Parameters<
  ChatTransport<Message>["sendMessages"]
>[0];

/** A turn whose answer a page reads. One that the page has posted has no `offset`. */
export type FollowedTurn<Message> = Pick<Turn<Message>, "number" | "tokens" | "posted"> & {
  offset?: string;
};

export class ChatState<Message extends UIMessage> {
  /** The turn whose answer the page has not read to its end, or that a load has left out. It may have finished since. */
  unread: FollowedTurn<Message> | undefined;
  /** The token streams of the answers that the page has, and has not seen finished, by message ID. */
  readonly unfinished = new Map<string, string>();
  /** Settles once the last message has been posted, and the last stop has found its turns. Neither overtakes the other. */
  posting: Promise<unknown> | undefined;
  stopping: Promise<unknown> | undefined;
  /** The calls of the page's messages as the chat is known to have them, by message ID. */
  readonly #storedCalls = new Map<string, Call[]>();
  readonly #givenCalls = new Map<string | number, string[]>();
  /** The messages whose requests have not succeeded, oldest first. The chat may have them or not. */
  #unconfirmed: PostedMessage<Message>[] = [];
  /** False while the page has only messages from elsewhere, as when a server has rendered it. */
  #knowsPage = false;

  /** Begins again, for a page that has loaded the chat up to `newest`. */
  reset(newest: Turn<Message> | undefined): void {
    this.unread = newest?.isDone ? undefined : newest;
    this.unfinished.clear();
    this.#storedCalls.clear();
    this.#unconfirmed = [];
    this.#knowsPage = true;
  }

  noteLoaded(messages: Message[], turns: Turn<Message>[]): void {
    for (const message of messages) this.noteStored(message);
    const ids = new Set(messages.map(({ id }) => id));
    for (const { answer, isDone, tokens, posted } of turns) {
      if (answer && ids.has(answer.id) && !isDone && tokens) this.unfinished.set(answer.id, tokens);
      for (const { answer } of posted.rescues ?? [])
        if (ids.has(answer.id)) this.unfinished.delete(answer.id);
    }
  }

  noteStored(message: Message): void {
    // The SDK changes a message's parts in place.
    const calls = callsOf(this.#restore(message)).map((call) => ({ ...call }));
    this.#storedCalls.set(message.id, calls);
  }

  /** The list of the calls in a turn's answer that the page has been given, and so may have run. */
  givenCalls({ number, tokens }: FollowedTurn<Message>): string[] {
    const key = tokens ?? number;
    if (!this.#givenCalls.has(key)) this.#givenCalls.set(key, []);
    return this.#givenCalls.get(key)!;
  }

  /** Makes `turn` the unread one, if its answer belongs among the page's messages. No chunk can bring a question. */
  adopt(turn: Turn<Message>): boolean {
    const continued = continuedBy(turn.posted);
    const fits = !this.#knowsPage || (continued && this.#storedCalls.has(continued.id));
    // Only the response to the page's last request may have been lost.
    if (isSameMessage(turn.posted, this.#unconfirmed.at(-1))) this.#unconfirmed = [];
    else if (turn.isDone || !fits) return false;
    this.unread = turn;
    return true;
  }

  /**
   * The messages to post, and what to call once they are stored. The last message has the marks that tell a
   * reader what its turn does to the others, which are only for the model.
   */
  prepare({ trigger, messageId, ...options }: Omit<SendOptions<Message>, "abortSignal">) {
    const messages = options.messages.map((it) => this.#restore(withoutMarks(it)));
    if (messages.length === 0) return { messages, confirm() {} };
    const earlier = messages.slice(0, -1);
    const last: PostedMessage<Message> = { ...messages.at(-1)! };
    const isRegeneration = trigger === "regenerate-message";
    if (isRegeneration || messageId !== undefined) last.repeats = true;
    if (isRegeneration) last.regenerates = true;
    const continues = earlier.find(({ id }) => id === messageId);
    if (!isRegeneration && continues?.role === "assistant") last.continues = continues;

    // A route runs the approved calls of the last message, even if the turn is about another.
    const continuesLast = continuedBy(last)?.id === last.id;
    if (!continuesLast) last.parts = withOpenCallsHidden(last).parts;

    const amends = (continuesLast ? earlier : messages)
      .map((it) => ({ id: it.id, parts: this.#advancedCalls(it) }))
      .filter(({ parts }) => parts.length > 0);
    if (amends.length > 0) last.amends = amends;
    const rescues = earlier.flatMap((answer) => {
      const tokens = this.unfinished.get(answer.id);
      return tokens ? { tokens, answer } : [];
    });
    if (rescues.length > 0) last.rescues = rescues;
    const follows = earlier.flatMap((it) => this.#asUnconfirmed(it) ?? []);
    if (follows.length > 0) last.follows = follows;

    // An answer that the page does not show would now be resumed behind the wrong message.
    if (!rescues.some(({ tokens }) => tokens === this.unread?.tokens)) this.unread = undefined;
    this.#unconfirmed.push(last);
    this.#knowsPage = true;
    const confirm = () => {
      this.#unconfirmed.splice(0, this.#unconfirmed.indexOf(last) + 1);
      for (const message of messages) this.noteStored(message);
      for (const { answer } of rescues) this.unfinished.delete(answer.id);
    };
    const prompt = earlier.map((it) => (it === last.continues ? it : withCallsEnded(it)));
    return { messages: [...prompt, last], confirm };
  }

  /** Puts back the decisions, which a resumption could not give the page. */
  #restore(message: Message): Message {
    return withCallsOf(message, this.#storedCalls.get(message.id) ?? [], (it) => !!it.approval);
  }

  /** Calls that share an ID are told apart by their order, so they go together. */
  #advancedCalls(message: Message): Call[] {
    const calls = callsOf(message);
    const advanced = callsAhead(calls, this.#storedCalls.get(message.id) ?? []);
    const ids = new Set(advanced.map(({ toolCallId }) => toolCallId));
    return calls.filter(({ toolCallId }) => ids.has(toolCallId));
  }

  /** `message` with the marks of its failed requests, if it had any. What a failed continuation had to store is amended. */
  #asUnconfirmed(message: Message): PostedMessage<Message> | undefined {
    const posts = this.#unconfirmed.filter((it) => it.id === message.id && !continuedBy(it));
    if (posts.length === 0) return undefined;
    const repeats = posts.some((it) => it.repeats) || undefined;
    return { ...message, repeats, regenerates: posts.some((it) => it.regenerates) || undefined };
  }
}
