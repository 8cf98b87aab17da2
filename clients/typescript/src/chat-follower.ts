// Keeps a page up to date with what other devices do in its chat.
//
// The chat's records only tell the follower that the page is behind. It then waits until the page is idle, loads the
// messages again, and has the SDK resume the last answer. So a followed page shows just what a reload would.

import type { AbstractChat, UIMessage } from "ai";

import { callsOf, withCallsOf } from "./chat-calls.js";
import type { PageChat } from "./chat-delivery.js";
import { ChatHistory } from "./chat-history.js";
import { isChatRecord } from "./chat-records.js";
import type { ChatState } from "./chat-state.js";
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
  }

  /** Ends when the chat is closed. It outlasts any outage, and waits for a chat that has no stream yet. */
  async run(): Promise<void> {
    for (;;) {
      try {
        return await this.#follow();
      } catch (error) {
        if (!isTransient(error) && !hasCode(error, "not_found", "trimmed", "lost")) throw error;
      }
      await sleep(CHAT_FOLLOW_RETRY_MS, this.#signal);
    }
  }

  async #follow(): Promise<void> {
    const history = new ChatHistory<Message>(this.#client, this.#stream);
    const newest = (await history.newestTurns()).at(-1);
    // The records before this number are in what the page has loaded.
    let loadedTo = 0;
    if (newest && !this.#state.seen.hasTurn(newest)) loadedTo = await this.#reload();
    const options = { from: history.next ?? 0, signal: this.#signal };
    for await (const record of this.#client.follow(this.#stream, options)) {
      if (record.seq < loadedTo) continue;
      await this.#untilIdle();
      if (this.#isNews(record)) loadedTo = await this.#reload();
    }
  }

  #isNews({ seq, value }: StreamRecord): boolean {
    const { seen, unread, unfinished } = this.#state;
    if (!isChatRecord(value)) return false;
    if ("done" in value) return unread !== undefined || unfinished.size > 0;
    if (!("message" in value)) return "piece" in value;
    const posted = { requests: value.requests, ...value.message };
    return !seen.hasTurn({ number: seq, tokens: value.tokens, posted });
  }

  /** A question that the page has failed to post would be lost in a reload, so the page stays as it is until then. */
  get #isBusy(): boolean {
    const { status } = this.#page;
    const { resumptions, hasUnsentQuestion } = this.#state;
    return status === "submitted" || status === "streaming" || resumptions > 0 || hasUnsentQuestion;
  }

  async #untilIdle(): Promise<void> {
    while (this.#isBusy) await sleep(BUSY_PAGE_LOOK_MS, this.#signal);
  }

  /** Replaces the page's messages, from its first on, and returns where the chat ended. */
  async #reload(): Promise<number> {
    const [state, page] = [this.#state, this.#page];
    for (;;) {
      await this.#untilIdle();
      const { reading } = state;
      const first = page.messages[0]?.id;
      const history = new ChatHistory<Message>(this.#client, this.#stream);
      const { messages, turns, isWhole } = await loadFrom(history, first, page.messages.length);
      this.#signal.throwIfAborted();
      if (this.#isBusy || state.reading !== reading || page.messages[0]?.id !== first) continue;

      state.reset(turns.at(-1));
      state.noteLoaded(messages, turns);
      state.hasAllMessages ||= isWhole;
      // The page keeps the results and the decisions that it has yet to post.
      const shown = new Map(page.messages.map((it) => [it.id, it]));
      page.messages = messages.map((it) => withCallsOf(it, callsOf(shown.get(it.id))));
      // The SDK gives a failure of this to the page.
      if (state.unread) void page.resumeStream();
      return history.next ?? 0;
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
