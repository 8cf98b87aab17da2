// What a page has seen of its chat. That is all that the page's edits and regenerations may drop.

import type { UIMessage } from "ai";

import { type Call, callsOf, lacksPartOf, lettersOf, withCallsOf } from "./chat-calls.js";
import { isSameMessage, type PostedMessage, requestsOf } from "./chat-records.js";

type TurnName = { number: number; tokens: string | undefined };
type SeenTurn = TurnName & { posted: PostedMessage<UIMessage>; answer?: UIMessage };

/** Gives an answer as far as a page has been given its chunks by the time of the call. */
type Reading = () => Promise<UIMessage | undefined>;

export class SeenHistory {
  /** By message ID: each version of a user's message, and the furthest copy of an answer. */
  #questions = new Map<string, UIMessage[]>();
  #answers = new Map<string, UIMessage>();
  /** The turns that the page has loaded or followed, and whether it has had each to its answer's end. */
  #turns = new Map<string | number, boolean>();
  /** The page's own requests. A page may drop what it has asked for, even if it has left the answer or lost the response. */
  #requests = new Set<string>();
  /** The answers that the page has begun to read, and has not read to their ends, by turn. */
  readonly #readings = new Map<string | number, Reading>();

  /** What the page has seen, without the answers that it is reading. */
  copy(): SeenHistory {
    const copy = new SeenHistory();
    copy.#questions = new Map(this.#questions);
    copy.#answers = new Map(this.#answers);
    copy.#turns = new Map(this.#turns);
    copy.#requests = new Set(this.#requests);
    return copy;
  }

  /** What the page has seen at the moment of this call. Nothing that the page is shown later gets into the result. */
  async snapshot(): Promise<SeenHistory> {
    const copy = this.copy();
    const partial = await Promise.all(Array.from(this.#readings.values(), (shown) => shown()));
    copy.noteMessages(partial.flatMap((it) => it ?? []));
    return copy;
  }

  noteMessages(messages: readonly UIMessage[]): void {
    for (const message of messages) {
      if (message.role === "assistant") {
        // The SDK changes an answer's parts in place.
        const copy = { ...message, parts: message.parts.map((part) => ({ ...part })) };
        this.#answers.set(copy.id, furthest(copy, this.#answers.get(copy.id)));
        continue;
      }
      const versions = this.#questions.get(message.id) ?? [];
      if (!versions.some((it) => isSameMessage(it, message)))
        this.#questions.set(message.id, [...versions, message]);
    }
  }

  noteTurn(turn: TurnName, isWhole: boolean): void {
    this.#turns.set(nameOf(turn), isWhole || this.#turns.get(nameOf(turn)) === true);
    if (isWhole) this.#readings.delete(nameOf(turn));
  }

  noteReading(turn: TurnName, shown: Reading): void {
    this.noteTurn(turn, false);
    this.#readings.set(nameOf(turn), shown);
  }

  noteRequest(request: string): void {
    this.#requests.add(request);
  }

  /** The answers that the page has shown, and that are not among `shown`. */
  answersBeside(shown: readonly UIMessage[]): UIMessage[] {
    const ids = new Set(shown.map(({ id }) => id));
    return [...this.#answers.values()].filter(({ id }) => !ids.has(id));
  }

  /** The calls of an answer, each in the furthest state that the page has shown. */
  callsOf(id: string): Call[] {
    return callsOf(this.#answers.get(id));
  }

  /** Whether the page knows of a turn, whatever it has seen of the answer. */
  hasTurn(turn: SeenTurn): boolean {
    return this.#turns.has(nameOf(turn)) || this.#isOwn(turn);
  }

  #isOwn({ posted }: SeenTurn): boolean {
    return requestsOf(posted).some((it) => this.#requests.has(it));
  }

  /** Whether the page has seen all that is in `stored`, a message that `turns` have made. */
  hasMessage(stored: UIMessage, turns: readonly SeenTurn[]): boolean {
    const hasAnswer = (turn: SeenTurn) => this.#turns.get(nameOf(turn)) || this.#isOwn(turn);
    const inTurns = turns
      .filter((turn) => this.hasTurn(turn))
      .flatMap((it) => (it.answer && hasAnswer(it) ? [it.posted, it.answer] : [it.posted]))
      .filter(({ id }) => id === stored.id);
    if (stored.role !== "assistant") {
      const versions = [...(this.#questions.get(stored.id) ?? []), ...inTurns];
      return versions.some((it) => isSameMessage(it, stored));
    }
    const shown = this.#answers.get(stored.id);
    const copies = [shown, ...inTurns.map((it) => furthest(it, shown))];
    return copies.some((it) => it && !lacksPartOf(it, stored));
  }
}

function nameOf({ number, tokens }: TurnName): string | number {
  return tokens ?? number;
}

/** The longer of two copies of an answer, with each call as far as either has it. `one` wins a tie. */
function furthest(one: UIMessage, other: UIMessage | undefined): UIMessage {
  if (!other) return one;
  const lead = one.parts.length - other.parts.length || lettersOf(one) - lettersOf(other);
  return lead >= 0 ? withCallsOf(one, callsOf(other)) : withCallsOf(other, callsOf(one));
}
