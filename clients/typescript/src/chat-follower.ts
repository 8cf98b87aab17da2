// Keeps a page up to date with what other devices do in its chat.
//
// The follower knows the position in the chat up to which its page shows every record. It moves that past a record
// only if the page has posted the record, or has read the record's answer to its end. At any other record it waits until
// the page is idle, loads the messages again, and has the SDK resume the last answer. So a followed page shows just
// what a reload would. It also loads again after the application has given the page a load, which may be out of date.

import type { AbstractChat, UIMessage } from "ai";

import { callsOf, withCallsOf } from "./chat-calls.js";
import type { PageChat } from "./chat-delivery.js";
import { ChatHistory, type ChatPosition } from "./chat-history.js";
import { isChatRecord, isOvertaken } from "./chat-records.js";
import { ChatLoad, type ChatState } from "./chat-state.js";
import type { Freshet } from "./client.js";
import { hasCode, isTransient } from "./error.js";
import type { StreamRecord } from "./records.js";
import { BUSY_PAGE_LOOK_MS, CHAT_FOLLOW_RETRY_MS, sleep } from "./timing.js";

export type FollowedChat<Message extends UIMessage> = PageChat<Message> &
  Pick<AbstractChat<Message>, "resumeStream">;

/** How many more messages than the page shows are loaded at first. */
const SPARE_MESSAGES = 4;

export class ChatFollower<Message extends UIMessage> {
  readonly #client: Freshet;
  readonly #stream: string;
  readonly #state: ChatState<Message>;
  readonly #page: FollowedChat<Message>;
  readonly #signal: AbortSignal;
  /** The page shows every record before this. It is unknown for messages that the transport has not loaded. */
  #shownTo: ChatPosition | undefined;

  constructor(
    client: Freshet,
    stream: string,
    state: ChatState<Message>,
    page: FollowedChat<Message>,
    signal: AbortSignal,
  ) {
    this.#client = client;
    this.#stream = stream;
    this.#state = state;
    this.#page = page;
    this.#signal = signal;
    this.#shownTo = state.positionOf(page.messages);
  }

  /** Ends when the chat is closed. It outlasts any outage, and waits for a chat that has no stream yet. */
  async run(): Promise<void> {
    for (;;) {
      const { signal: loaded } = this.#state.untilLoad;
      const attempt = new AbortController();
      const abort = () => attempt.abort();
      for (const signal of [loaded, this.#signal]) signal.addEventListener("abort", abort);
      try {
        this.#signal.throwIfAborted();
        return await this.#follow(attempt.signal);
      } catch (error) {
        if (loaded.aborted && !this.#signal.aborted) continue;
        if (!isTransient(error) && !hasCode(error, "not_found", "trimmed", "lost")) throw error;
        const isYetToBegin = hasCode(error, "not_found") && this.#shownTo?.next === 0;
        if (!isTransient(error) && !isYetToBegin) {
          // The chat may be a later one of its name, in which the numbers mean something else.
          this.#shownTo = undefined;
          this.#state.turnsRead.clear();
        }
        await sleep(CHAT_FOLLOW_RETRY_MS, this.#signal);
      } finally {
        for (const signal of [loaded, this.#signal]) signal.removeEventListener("abort", abort);
        if (loaded.aborted) this.#shownTo = undefined;
      }
    }
  }

  async #follow(signal: AbortSignal): Promise<void> {
    // Only a new record is a reason to go back to an answer that the page has left, or that has failed.
    this.#shownTo ??= await this.#reload({ resumesAgain: false });
    const options = { from: this.#shownTo.from, signal };
    for await (const record of this.#client.follow(this.#stream, options)) {
      if (record.seq < this.#shownTo.next) continue;
      await this.#untilIdle();
      this.#shownTo = this.#shows(record)
        ? { next: record.seq + 1, from: record.nextOffset }
        : await this.#reload({ resumesAgain: true });
    }
  }

  /** Whether a page that shows all earlier records also shows this one. */
  #shows({ seq, value }: StreamRecord): boolean {
    const { turnsRead } = this.#state;
    if (!isChatRecord(value)) return true;
    if ("message" in value)
      return turnsRead.get(seq) === "posted" || (!value.pieces && isOvertaken(value, seq));
    if ("piece" in value) return turnsRead.get(value.turn) === "posted";
    // An answer's chunks count only with its last record.
    return "chunk" in value || turnsRead.has(value.turn);
  }

  /** A question that the page has failed to post would be lost in a reload, so the page stays as it is until then. */
  get #isBusy(): boolean {
    const { isReading, openRequests, hasUnsentQuestion } = this.#state;
    return isReading || openRequests > 0 || hasUnsentQuestion;
  }

  async #untilIdle(): Promise<void> {
    while (this.#isBusy) await sleep(BUSY_PAGE_LOOK_MS, this.#signal);
  }

  /** Replaces the page's messages, from its first on, and returns where the chat ended. */
  async #reload({ resumesAgain }: { resumesAgain: boolean }): Promise<ChatPosition> {
    const [state, page] = [this.#state, this.#page];
    for (;;) {
      await this.#untilIdle();
      const { reading } = state;
      const first = page.messages[0]?.id;
      const history = new ChatHistory<Message>(this.#client, this.#stream);
      // Other devices may have asked before a page that has found the chat empty.
      const from = first === state.openingQuestion ? undefined : first;
      const { messages, turns, isWhole } = await loadFrom(history, from, page.messages.length);
      this.#signal.throwIfAborted();
      if (turns.length === 0) return history.end;
      if (this.#isBusy || state.reading !== reading || page.messages[0]?.id !== first) continue;

      state.reset(new ChatLoad(history, messages, turns));
      state.reloaded = { history, messages };
      state.hasAllMessages ||= isWhole;
      // The page keeps the results and the decisions that it has yet to post.
      // Those in an unfinished answer, which a load leaves out, come back with its resumption.
      const shown = new Map(page.messages.map((it) => [it.id, it]));
      state.seen.noteMessages(page.messages.slice(-1));
      state.isBeingReloaded = true;
      try {
        page.messages = messages.map((it) => withCallsOf(it, callsOf(shown.get(it.id))));
      } finally {
        state.isBeingReloaded = false;
      }
      // The SDK gives a failure of this to the page.
      if (state.unread && (resumesAgain || state.unread.number !== state.lastRead))
        void page.resumeStream();
      return history.end;
    }
  }
}

/** The messages from the one with the ID `first` on, or all of them if the chat has no such message any more. */
async function loadFrom<Message extends UIMessage>(
  history: ChatHistory<Message>,
  first: string | undefined,
  shown: number,
) {
  for (let count = shown + SPARE_MESSAGES; ; count *= 4) {
    const { messages, hasOlder, turns } = await history.messagesBefore(new Set(), count);
    const start = messages.findIndex(({ id }) => id === first);
    if (start >= 0) return { messages: messages.slice(start), turns, isWhole: false };
    if (!hasOlder) return { messages, turns, isWhole: true };
  }
}
