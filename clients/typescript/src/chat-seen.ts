// What a page has seen of its chat. That is all that the page's edits and regenerations may drop.

import type { UIMessage } from "ai";

import { type Call, callsOf, isBehind, withCallsOf } from "./chat-calls.js";
import { isSameMessage, type PostedMessage, requestsOf } from "./chat-records.js";

type TurnName = { number: number; tokens: string | undefined };
type SeenTurn = TurnName & { posted: PostedMessage<UIMessage>; answer?: UIMessage };

export class SeenHistory {
  /** By message ID: each version of a user's message, and the furthest copy of an answer. */
  readonly #questions = new Map<string, UIMessage[]>();
  readonly #answers = new Map<string, UIMessage>();
  /** The turns that the page has loaded or followed. Their answers count as seen to their ends. */
  readonly #turns = new Set<string | number>();
  /** The page's own requests. Their turns count as seen even if the responses were lost. */
  readonly #requests = new Set<string>();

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

  noteTurn({ number, tokens }: TurnName): void {
    this.#turns.add(tokens ?? number);
  }

  noteRequest(request: string): void {
    this.#requests.add(request);
  }

  /** The calls of an answer, each in the furthest state that the page has shown. */
  callsOf(id: string): Call[] {
    return callsOf(this.#answers.get(id));
  }

  hasTurn({ number, tokens, posted }: SeenTurn): boolean {
    return (
      this.#turns.has(tokens ?? number) || requestsOf(posted).some((it) => this.#requests.has(it))
    );
  }

  /** Whether the page has seen all that is in `stored`, a message that `turns` have made. */
  hasMessage(stored: UIMessage, turns: readonly SeenTurn[]): boolean {
    const inTurns = turns
      .filter((turn) => this.hasTurn(turn))
      .flatMap(({ posted, answer }) => (answer ? [posted, answer] : [posted]))
      .filter(({ id }) => id === stored.id);
    if (stored.role !== "assistant") {
      const versions = [...(this.#questions.get(stored.id) ?? []), ...inTurns];
      return versions.some((it) => isSameMessage(it, stored));
    }
    const shown = this.#answers.get(stored.id);
    const copies = [shown, ...inTurns.map((it) => furthest(it, shown))];
    return copies.some((it) => it && !isBehind(it, stored));
  }
}

/** The longer of two copies of an answer, with each call as far as either has it. `one` wins a tie. */
function furthest(one: UIMessage, other: UIMessage | undefined): UIMessage {
  if (!other || one.parts.length >= other.parts.length) return withCallsOf(one, callsOf(other));
  return withCallsOf(other, callsOf(one));
}
