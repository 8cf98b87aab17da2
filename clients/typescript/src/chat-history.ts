// A chat's messages, from the newest backwards.
//
// Turns are replayed forwards, since one may edit, regenerate or continue an earlier message. The replay may
// begin at any turn from which on every message that is referred to also originates. So a page is read
// backwards until there is such a turn with enough messages behind it.

import { isToolUIPart, type UIMessage, type UIMessageChunk } from "ai";

import { assemble } from "./chat-assembly.js";
import {
  type Amendment,
  type ChatRecord,
  continuedBy,
  type PostedMessage,
  type TokenRecord,
  tokenStream,
  withoutBigInts,
  withoutMarks,
} from "./chat-records.js";
import type { Freshet } from "./client.js";
import { hasCode } from "./error.js";
import type { StreamRecord } from "./records.js";

export interface Turn<Message> {
  number: number;
  /** The offset after the turn's message, which a later chat of the same name refuses. */
  offset: string;
  posted: PostedMessage<Message>;
  tokens: string | undefined;
  chunks: UIMessageChunk[];
  isDone: boolean;
  answer?: Message;
}

/** The records that are read beyond one for each message, to learn whether there are older messages. */
const SPARE_RECORDS = 4;
/** How many of a chat's last records are read at first, in search of the turns that are being answered. */
const FIRST_SEARCH_RECORDS = 32;
/** Stands for no limit on a page's records. The node bounds its bytes. */
const MAX_PAGE_RECORDS = 1e9;

export class ChatHistory<Message extends UIMessage> {
  readonly #client: Freshet;
  readonly #stream: string;
  /** The pages that have been read, with the newest first. */
  readonly #pages: StreamRecord<ChatRecord>[][] = [];
  /** The offset of the oldest record that has been read. */
  #start: string | undefined;
  #isWhole = false;
  /** By turn, so that each answer is assembled once. */
  readonly #answers = new Map<number, Promise<Message | undefined>>();

  constructor(client: Freshet, stream: string) {
    this.#client = client;
    this.#stream = stream;
  }

  /** Some of the newest turns. There is at least one, if the chat has any. */
  async newestTurns(): Promise<Turn<Message>[]> {
    for (let count = FIRST_SEARCH_RECORDS; ; count *= 8) {
      await this.#readBack(count);
      const turns = this.turns();
      if (turns.length > 0 || this.#isWhole) return turns;
    }
  }

  /** The turns whose messages have been read, with their answers if `messagesBefore` has assembled them. */
  turns(): Turn<Message>[] {
    return groupTurns([...this.#pages].reverse().flat());
  }

  /** The newest `count` messages that are not among the `given`. An unfinished last answer is left out. */
  async messagesBefore(given: ReadonlySet<string>, count: number) {
    let records = count + SPARE_RECORDS;
    for (let mustRead = this.#pages.length === 0; ; mustRead = true) {
      if (mustRead) await this.#readBack(records);
      const turns = this.turns();
      await this.#findAnswers(turns);
      const replayed = replay(this.#isWhole ? turns : turns.slice(earliestStart(turns)));
      const messages = replayed.filter(({ id }) => !given.has(id));
      if (messages.length > count || this.#isWhole) {
        return { messages: messages.slice(-count), hasOlder: messages.length > count, turns };
      }
      if (mustRead) records *= 4;
    }
  }

  /** Reads `count` more records. A chat that has no stream yet has none. */
  async #readBack(count: number): Promise<void> {
    while (count > 0 && !this.#isWhole) {
      const range = {
        backwards: true,
        limit: Math.min(count, MAX_PAGE_RECORDS),
        before: this.#start,
      };
      const page = await this.#client.page<ChatRecord>(this.#stream, range).catch((error) => {
        if (!hasCode(error, this.#start ? "trimmed" : "not_found")) throw error;
      });
      const records = page?.records ?? [];
      records.forEach(({ value }) => withoutBigInts(value));
      this.#pages.push(records);
      this.#start = page?.firstOffset;
      this.#isWhole = !page?.more;
      count -= records.length;
    }
  }

  async #findAnswers(turns: Turn<Message>[]): Promise<void> {
    const rescues = turns.flatMap(({ posted }) => posted.rescues ?? []);
    const rescued = new Map(rescues.map(({ tokens, answer }) => [tokens, answer]));
    const find = async ({ number, posted, tokens, chunks, isDone }: Turn<Message>) => {
      const all = tokens && !isDone ? await this.#readTokens(tokens) : chunks;
      const answer = (await assemble(continuedBy(posted), all)) ?? rescued.get(tokens!);
      // An answer that was stored without an ID must not pass for a repeat of another such.
      return answer && { ...answer, id: answer.id || `turn-${number}` };
    };
    const due = turns.filter((turn) => !turn.answer && (turn.isDone || turn !== turns.at(-1)));
    const fill = async (turn: Turn<Message>) => {
      if (!this.#answers.has(turn.number)) this.#answers.set(turn.number, find(turn));
      turn.answer = await this.#answers.get(turn.number)!.catch((error) => {
        this.#answers.delete(turn.number);
        throw error;
      });
    };
    await Promise.all(due.map(fill));
  }

  /** The chunks so far of an answer that is not in the chat. There are none once they have expired. */
  async #readTokens(tokens: string): Promise<UIMessageChunk[]> {
    const chunks = [];
    try {
      for await (const { value } of this.#client.read<TokenRecord>(
        tokenStream(this.#stream, tokens),
      )) {
        if (value.chunk) chunks.push(withoutBigInts(value.chunk));
      }
    } catch (error) {
      if (!hasCode(error, "not_found")) throw error;
    }
    return chunks;
  }
}

/** The turns that begin among `records`, in order. */
export function groupTurns<Message extends UIMessage>(
  records: StreamRecord<ChatRecord>[],
): Turn<Message>[] {
  const turns = new Map<number, Turn<Message>>();
  for (const { seq, nextOffset: offset, value } of records) {
    if ("message" in value) {
      const posted = value.message as PostedMessage<Message>;
      turns.set(seq, {
        number: seq,
        offset,
        posted,
        tokens: value.tokens,
        chunks: [],
        isDone: false,
      });
      continue;
    }
    const turn = turns.get(value.turn);
    if (turn && "chunk" in value) turn.chunks.push(value.chunk);
    else if (turn && "done" in value) Object.assign(turn, { isDone: true, answer: value.answer });
  }
  return [...turns.values()];
}

/** The place of the earliest turn at which a replay may begin, though older turns have not been read. */
function earliestStart(turns: Turn<UIMessage>[]): number {
  /** The messages that the later turns refer to, and that have originated in none of them. */
  const referred = new Set<string>();
  let start = turns.length;
  for (let place = turns.length - 1; place >= 0; place--) {
    const { posted, answer, tokens } = turns[place]!;
    // Releases without token streams did not mark an edit, so any such turn may refer to any message.
    if (!tokens) break;
    if (answer) referred.delete(answer.id);
    if (posted.repeats || posted.continues || posted.role === "assistant") referred.add(posted.id);
    else referred.delete(posted.id);
    if (posted.continues) referred.add(posted.continues.id);
    if (referred.size === 0) start = place;
  }
  return start;
}

function replay<Message extends UIMessage>(turns: Turn<Message>[]): Message[] {
  const messages: Message[] = [];
  const places = new Map<string, number>();
  const find = (id: string) => messages[places.get(id) ?? -1];
  // An edit or a regeneration repeats an ID, and replaces all from there on. An answer that
  // continues replaces only itself, since its page may not know of the later turns.
  const put = (message: Message, dropsRest = false) => {
    const place = places.get(message.id) ?? messages.length;
    if (dropsRest) for (const { id } of messages.splice(place)) places.delete(id);
    messages[place] = message;
    places.set(message.id, place);
  };
  for (const { posted, answer } of turns) {
    const message = withoutMarks(posted);
    for (const copy of [posted.amends ?? []].flat()) {
      const stored = find(copy.id);
      if (stored) put(withToolResults(stored, copy));
    }
    if (posted.continues) {
      // The turn is not about the last message, of which the stream may have a later version.
      const stored = find(message.id);
      put(posted.continues);
      put(stored ? withToolResults(stored, message) : message);
    } else {
      put(message, posted.regenerates || message.role !== "assistant");
    }
    if (answer) put(answer);
  }
  return messages;
}

/** How far a tool's call has got. All of its outcomes count alike. */
export function progressOf(state: string): number {
  const steps = ["input-streaming", "input-available", "approval-requested", "approval-responded"];
  return steps.includes(state) ? steps.indexOf(state) : steps.length;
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
