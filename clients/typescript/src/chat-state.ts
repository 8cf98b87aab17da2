// What a transport remembers of one page of a chat: how the page's messages differ from the stored ones.
//
// The transport notes what it has loaded and read, and marks each posted message with whatever else the chat
// needs in order to agree with the page.

import { type ChatTransport, generateId, type UIMessage } from "ai";

import {
  type Call,
  callsAhead,
  callsOf,
  lacksPartOf,
  withCallsEnded,
  withCallsOf,
  withOpenCallsHidden,
} from "./chat-calls.js";
import type { PageChat } from "./chat-delivery.js";
import type { ChatHistory, ChatPosition, Turn } from "./chat-history.js";
import {
  continuedBy,
  isSameMessage,
  type PostedMessage,
  requestsOf,
  withoutMarks,
} from "./chat-records.js";
import { SeenHistory } from "./chat-seen.js";

export type SendOptions<Message extends UIMessage> = Parameters<
  ChatTransport<Message>["sendMessages"]
>[0];

/** A turn whose answer a page reads. One that the page has posted has no `offset`. */
export type FollowedTurn<Message> = Pick<Turn<Message>, "number" | "tokens" | "posted"> & {
  offset?: string;
};

let loads = 0;

/** The turn with which each post has been stored. Pages that have taken over each other's posts share those. */
const turnsOfPosts = new WeakMap<object, number>();

/** One load of a chat. It says nothing of a page until that page shows its messages. */
export class ChatLoad<Message extends UIMessage> {
  /** A later load has a higher number. */
  readonly number = ++loads;
  readonly history: ChatHistory<Message>;
  /** What each of its pages has brought, with the newest first. */
  readonly pages: [Message[], Turn<Message>[]][] = [];
  /** The state of the page that the older messages are for. */
  shownIn: ChatState<Message> | undefined;

  constructor(history: ChatHistory<Message>, messages: Message[], turns: Turn<Message>[]) {
    this.history = history;
    this.add(messages, turns);
  }

  add(messages: Message[], turns: Turn<Message>[]): void {
    // The SDK adds to a page's list of messages in place.
    this.pages.push([[...messages], turns]);
    this.shownIn?.noteLoaded(messages, turns);
  }
}

export class ChatState<Message extends UIMessage> {
  /** The SDK's chat, once it has been attached. */
  page: PageChat<Message> | undefined;
  /** Is aborted, and renewed, when the application gives the page messages that may be older than what the page has shown. */
  untilLoad = new AbortController();
  seen = new SeenHistory();
  /** The turn whose answer the page has not read to its end, or that a load has left out. It may have finished since. */
  unread: FollowedTurn<Message> | undefined;
  /** The number of the turn that the page has last begun to read. */
  lastRead: number | undefined;
  /** The token streams of the answers that the page has, and has not seen finished, by message ID. */
  readonly unfinished = new Map<string, string>();
  /** Settles once the last message has been posted, and the last stop has found its turns. Neither overtakes the other. */
  posting: Promise<unknown> | undefined;
  stopping: Promise<unknown> | undefined;
  /** Settles once the last message has been posted, and the page no longer reads its answer. */
  reading: Promise<unknown> | undefined;
  /** How many posts and resumptions have yet to find their turn. A post goes on after the SDK has given it up. */
  openRequests = 0;
  /** What a follower has last given the page in place of the messages that the page had loaded. */
  reloaded: { history: ChatHistory<Message>; messages: Message[] } | undefined;
  /** The turns whose answers the page has read to their ends since its last load. If it has `posted` one, it shows the message too. */
  readonly turnsRead = new Map<number, "posted" | "resumed">();
  /** The ID of a question that the page has asked while it showed no messages. */
  openingQuestion: string | undefined;
  /** Whether a follower has given the page the chat from its start, so that the pages before its load are out of date. */
  hasAllMessages = false;
  /** The calls of the page's messages as the chat is known to have them, by message ID. */
  readonly #storedCalls = new Map<string, Call[]>();
  /** The messages whose requests have not succeeded, oldest first. The chat may have them or not. */
  #unconfirmed: PostedMessage<Message>[] = [];
  #newestTurn: number | null = null;
  /** The calls of one turn that the page has run, or has found that another has. */
  #met = { turn: -1, calls: new Set<string>() };
  /** Unless the next step is this page's: the `#additions` that it had when it began to leave that step to another. */
  #addedBeforeWatching: string[] | undefined;
  /** The latest load that the page has shown, its follower's included. */
  #loaded: ChatLoad<Message> | undefined;
  /** Whether the page's messages are being set by its follower, and not by the application. */
  isBeingReloaded = false;
  /** The load from which the application takes older messages for the page. */
  #paged: ChatLoad<Message> | undefined;
  /** Whether this page's tab has asked for a turn, and has yet to read all of its answer. */
  readonly isOwn: (turn: FollowedTurn<Message>) => boolean;

  constructor(isOwn: (turn: FollowedTurn<Message>) => boolean) {
    this.isOwn = isOwn;
  }

  /**
   * Notes that the application has given the page the messages `shown`, which may be those of the chat's `latest` load.
   * `lastBefore` is the message with which the page had ended.
   */
  noteGiven(shown: Message[], latest: ChatLoad<Message> | undefined, lastBefore?: Message): void {
    const isNewer = latest && latest.number > (this.#loaded?.number ?? 0);
    const isNew = isNewer && endsWith(shown, latest.pages[0]![0]);
    if (isNew || (lastBefore && !this.isBeingReloaded && !includesWhole(shown, lastBefore))) {
      this.untilLoad.abort();
      this.untilLoad = new AbortController();
    }
    if (isNew) {
      const known = new Map(this.#storedCalls);
      this.show(latest);
      // The page may keep older messages before the load's. Their results are still not its own to post.
      for (const { id } of shown)
        if (known.has(id) && !this.#storedCalls.has(id)) this.#storedCalls.set(id, known.get(id)!);
    }
    this.seen.noteMessages(shown);
  }

  /** Begins again, for a page that shows the application's `load`. */
  show(load: ChatLoad<Message>): void {
    this.reset(load);
    [this.#paged, load.shownIn] = [load, this];
    [this.reloaded, this.hasAllMessages] = [undefined, false];
  }

  /** Begins again, for a page that shows `load`. */
  reset(load: ChatLoad<Message>): void {
    const [messages, turns] = load.pages[0]!;
    const newest = turns.at(-1);
    this.#loaded = load;
    this.turnsRead.clear();
    this.openingQuestion = undefined;
    if (!this.isReading) this.#addedBeforeWatching = undefined;
    // The SDK would put an answer that the page does not show behind the page's last message.
    const continued = newest && continuedBy(newest.posted);
    const isShown = !continued || messages.some(({ id }) => id === continued.id);
    this.unread =
      isShown && newest && (!newest.isDone || this.#awaitsCall(newest)) ? newest : undefined;
    this.#newestTurn = newest?.number ?? -1;
    this.unfinished.clear();
    this.#storedCalls.clear();
    this.#unconfirmed = [];
    this.seen = new SeenHistory();
    for (const page of load.pages) this.noteLoaded(...page);
  }

  /** Whether a turn's answer has a call that waits for this page. An answer ends at such a call, so it is finished by then. */
  #awaitsCall(turn: Turn<Message>): boolean {
    return this.isOwn(turn) && callsOf(turn.answer).some((it) => it.state === "input-available");
  }

  /** Whether the page reads a turn's answer, or has yet to find out which it is to read. */
  mayRead({ number }: FollowedTurn<Message>): boolean {
    return this.openRequests > 0 || (this.isReading && this.unread?.number === number);
  }

  noteMet({ number }: FollowedTurn<Message>, call: string): void {
    if (this.#met.turn !== number) this.#met = { turn: number, calls: new Set() };
    this.#met.calls.add(call);
  }

  /** Whether the page has had the pick of a call in the answer that it reads. */
  get hasMetCall(): boolean {
    return this.#met.turn === this.unread?.number;
  }

  hasMet({ number }: FollowedTurn<Message>, call: string): boolean {
    return this.#met.turn === number && this.#met.calls.has(call);
  }

  /**
   * Begins a page with the messages `shown`, which comes after the page `earlier`. It waits for the earlier page's posts.
   * If it shows the messages of those that have not succeeded, they are its own from now on.
   */
  succeed(
    earlier: ChatState<Message>,
    shown: Message[],
    latest: ChatLoad<Message> | undefined,
  ): void {
    const isSame = !!earlier.page && endsWith(shown, earlier.page.messages);
    const posts = isSame ? [...earlier.#unconfirmed] : [];
    if (posts.length === 0) this.noteGiven(shown, latest);
    else {
      this.#unconfirmed = [...posts];
      this.#newestTurn = earlier.#newestTurn;
      this.openingQuestion = earlier.openingQuestion;
      this.seen = earlier.seen.copy();
      for (const entry of earlier.#storedCalls) this.#storedCalls.set(...entry);
      for (const entry of earlier.unfinished) this.unfinished.set(...entry);
    }
    if (!this.#paged && earlier.#paged) {
      [this.#paged, earlier.#paged.shownIn] = [earlier.#paged, this];
      if (isSame) [this.reloaded, this.hasAllMessages] = [earlier.reloaded, earlier.hasAllMessages];
    }
    this.stopping = earlier.stopping;
    if (!earlier.posting) return;
    this.openRequests++;
    this.reading = this.posting = earlier.posting.then(() => {
      for (const post of posts) this.#newestTurn = turnsOfPosts.get(post) ?? this.#newestTurn;
      this.#unconfirmed = this.#unconfirmed.filter((it) => !turnsOfPosts.has(it));
      this.openRequests--;
    });
  }

  /** The position up to which a page with the messages `shown` has the chat, if these come from the latest load. */
  positionOf(shown: Message[]): ChatPosition | undefined {
    const last = this.#loaded?.pages[0]?.[0].at(-1);
    const hasLoad = !last || shown.some((it) => isSameMessage(last, it));
    return hasLoad ? this.#loaded?.history.end : undefined;
  }

  /** What the page has added so far is no reason for it to post the next step, even if only a resumption brings it back. */
  leaveNextStep(): void {
    if (!this.page) return;
    const shown = this.page.messages;
    const leftOut = this.seen.answersBeside(shown) as Message[];
    this.#addedBeforeWatching = this.#additions([...shown, ...leftOut]);
  }

  /** Of the pages that read an answer to its end, only one of the tab that has asked `getsNextStep`. */
  noteAnswerEnd(getsNextStep: boolean): void {
    this.#addedBeforeWatching = getsNextStep ? undefined : (this.#addedBeforeWatching ?? []);
  }

  /** Whether the next step is this page's to post: it has got that step, or it has since added a result or a decision. */
  mayGoOnFrom(shown: Message[]): boolean {
    const before = this.#addedBeforeWatching;
    return !before || this.#additions(shown).some((it) => !before.includes(it));
  }

  /** Names the results and the decisions among `shown` that the chat is not known to have. */
  #additions(shown: Message[]): string[] {
    return shown.flatMap((message) =>
      this.#advancedCalls(message).map((it) => `${message.id} ${it.toolCallId} ${it.state}`),
    );
  }

  /** Whether the page waits for an answer or reads one. */
  get isReading(): boolean {
    return this.page?.status === "submitted" || this.page?.status === "streaming";
  }

  get hasUnsentQuestion(): boolean {
    return this.#unconfirmed.some((it) => !it.repeats && !continuedBy(it) && !turnsOfPosts.has(it));
  }

  noteLoaded(messages: Message[], turns: Turn<Message>[]): void {
    for (const message of messages) this.noteStored(message);
    this.seen.noteMessages(messages);
    for (const turn of turns) this.seen.noteTurn(turn, turn.isDone);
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

  /** Makes `turn` the unread one, if it has something for a page with the messages `shown`. */
  adopt(turn: Turn<Message>, shown: Message[]): void {
    // Only the response to the page's last request may have been lost.
    const lost = this.#unconfirmed.slice(-1).flatMap(requestsOf);
    if (requestsOf(turn.posted).some((it) => lost.includes(it)))
      this.#confirm(this.#unconfirmed.length, turn.number);
    else if (!addsTo(shown, turn, this.#awaitsCall(turn))) return;
    this.unread = turn;
  }

  /** Notes that `turn` has stored the oldest `count` of the unconfirmed posts. */
  #confirm(count: number, turn: number): void {
    for (const post of this.#unconfirmed.splice(0, count)) turnsOfPosts.set(post, turn);
  }

  /**
   * The messages to post, and what to call once they are stored. The last message has the marks that tell a
   * reader what its turn does to the others, which are only for the model.
   */
  prepare({ trigger, messageId, ...options }: Omit<SendOptions<Message>, "abortSignal">) {
    const messages = options.messages.map((it) => this.#restore(withoutMarks(it)));
    if (messages.length === 0) return { messages, confirm() {} };
    this.seen.noteMessages(messages);
    this.#addedBeforeWatching = undefined;
    const isRegeneration = trigger === "regenerate-message";
    // A route acts only on the decisions in its last message. So a post that has some ends with their answer.
    const decided = messages.findIndex(
      (it) =>
        it.id === messageId && callsOf(it).some(({ state }) => state === "approval-responded"),
    );
    const place = decided < 0 || isRegeneration ? messages.length - 1 : decided;
    const others = messages.filter((_, at) => at !== place);
    const last: PostedMessage<Message> = { ...messages[place]!, afterTurn: this.#newestTurn };
    if (isRegeneration || messageId !== undefined) last.repeats = true;
    else if (messages.length === 1) this.openingQuestion = last.id;
    if (isRegeneration) last.regenerates = true;
    const continues = others.find(({ id }) => id === messageId);
    if (!isRegeneration && continues?.role === "assistant") last.continues = continues;
    if (last.repeats || continuedBy(last)) last.requests = [generateId()];
    if (last.repeats && !continuedBy(last)) last.drops = this.#droppedBehind(last, messages);
    for (const request of requestsOf(last)) this.seen.noteRequest(request);

    // A route runs the approved calls of the last message, even if the turn is about another.
    const continuesLast = continuedBy(last)?.id === last.id;
    if (!continuesLast) last.parts = withOpenCallsHidden(last).parts;

    const amends = (continuesLast ? others : messages)
      .map((it) => ({ id: it.id, parts: this.#advancedCalls(it) }))
      .filter(({ parts }) => parts.length > 0);
    if (amends.length > 0) last.amends = amends;
    const rescues = others.flatMap((answer) => {
      const tokens = this.unfinished.get(answer.id);
      return tokens ? { tokens, answer } : [];
    });
    if (rescues.length > 0) last.rescues = rescues;
    const follows = messages.flatMap((it) => this.#asUnconfirmed(it, messages) ?? []);
    if (follows.length > 0) last.follows = follows;

    // An answer that the page does not show would now be resumed behind the wrong message.
    if (!rescues.some(({ tokens }) => tokens === this.unread?.tokens)) this.unread = undefined;
    this.#unconfirmed.push(last);
    const confirm = (turn: number) => {
      this.#newestTurn = turn;
      this.#confirm(this.#unconfirmed.indexOf(last) + 1, turn);
      for (const id of [...follows, last].flatMap((it) => it.drops ?? [])) {
        this.#storedCalls.delete(id);
        this.unfinished.delete(id);
      }
      for (const message of messages) this.noteStored(message);
      for (const { answer } of rescues) this.unfinished.delete(answer.id);
    };
    return { messages: [...others.slice(0, place).map(withCallsEnded), last], confirm };
  }

  /** Puts back the decisions, which the page lacks if it has stopped in the middle of a resumption. */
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

  /** The IDs of the messages that may have been behind `message`, and are no longer `shown`. */
  #droppedBehind(message: Message, shown: Message[]): string[] {
    const first = this.#unconfirmed.findIndex((it) => it.id === message.id && !it.repeats);
    const stored = first < 0 ? [...this.#storedCalls.keys(), ...this.unfinished.keys()] : [];
    const had = new Set([...stored, ...this.#unconfirmed.slice(first + 1).map(({ id }) => id)]);
    for (const { id } of shown) had.delete(id);
    return [...had];
  }

  /** `message` with the marks of its failed requests, if it had any. What a failed continuation had to store is amended. */
  #asUnconfirmed(message: Message, shown: Message[]): PostedMessage<Message> | undefined {
    const posts = this.#unconfirmed.filter((it) => it.id === message.id && !continuedBy(it));
    if (posts.length === 0) return undefined;
    return {
      ...message,
      requests: posts.flatMap(requestsOf),
      repeats: posts.some((it) => it.repeats && !it.regenerates) || undefined,
      drops: posts.some((it) => it.repeats) ? this.#droppedBehind(message, shown) : undefined,
    };
  }
}

function includesWhole(shown: UIMessage[], message: UIMessage): boolean {
  const copy = shown.find(({ id }) => id === message.id);
  return !!copy && !lacksPartOf(copy, message);
}

/** Whether `shown` ends with `messages`. Only an empty page shows an empty chat. */
function endsWith(shown: UIMessage[], messages: UIMessage[]): boolean {
  if (messages.length === 0) return shown.length === 0;
  return messages.every((it, place) => isSameMessage(it, shown.at(place - messages.length)));
}

/** Whether a turn's answer belongs among the messages `shown`, and has more than they do or a call to run. No chunk can bring a question. */
function addsTo<Message extends UIMessage>(
  shown: Message[],
  { posted, answer, isDone }: Turn<Message>,
  awaitsCall: boolean,
): boolean {
  const continued = continuedBy(posted);
  const copy = shown.find(({ id }) => id === (continued ?? answer)?.id);
  const fits = copy !== undefined || (!continued && isSameMessage(posted, shown.at(-1)));
  if (!fits || !isDone || awaitsCall) return fits;
  return !!answer && (!copy || lacksPartOf(copy, answer));
}
