// Compares copies of an answer's tool calls. Every page has its own copy, and any may be behind the chat's.

import { type DynamicToolUIPart, isToolUIPart, type ToolUIPart, type UIMessage } from "ai";

export type Call = ToolUIPart | DynamicToolUIPart;

const NO_RESULT = "This call was interrupted. It may have run, but its result is not known.";

const PROGRESS: Record<Call["state"], number> = {
  "input-streaming": 0,
  "input-available": 1,
  "approval-requested": 2,
  "approval-responded": 3,
  "output-error": 5,
  "output-denied": 6,
  "output-available": 7,
};
const PRELIMINARY_RESULT = 4;

function progressOf(call: Call): number {
  const isPreliminary = call.state === "output-available" && call.preliminary;
  return isPreliminary ? PRELIMINARY_RESULT : PROGRESS[call.state];
}

export function callsOf(message: Pick<UIMessage, "parts"> | undefined): Call[] {
  return message?.parts.filter(isToolUIPart) ?? [];
}

/** Finds calls among `others`. Calls of different steps may have the same ID, so each is found once, in order. */
function finderIn(others: readonly Call[]): (call: Call) => Call | undefined {
  const left = [...others];
  return (call) => {
    const place = left.findIndex(({ toolCallId }) => toolCallId === call.toolCallId);
    return place < 0 ? undefined : left.splice(place, 1)[0];
  };
}

function mapCalls<Message extends UIMessage>(message: Message, map: (call: Call) => Call): Message {
  return { ...message, parts: message.parts.map((it) => (isToolUIPart(it) ? map(it) : it)) };
}

/** Those of `calls` that `others` lack, or that have got further than there. */
export function callsAhead(calls: readonly Call[], others: readonly Call[]): Call[] {
  const find = finderIn(others);
  return calls.filter((call) => {
    const other = find(call);
    return !other || progressOf(call) > progressOf(other);
  });
}

/** Takes from `others` the calls that have got further, or that have an approval which `message` lacks. */
export function withCallsOf<Message extends UIMessage>(
  message: Message,
  others: readonly Call[],
  mayTake: (other: Call) => boolean = () => true,
): Message {
  const find = finderIn(others);
  return mapCalls(message, (call) => {
    const other = find(call);
    if (!other || !mayTake(other)) return call;
    const lead = progressOf(other) - progressOf(call);
    return lead > 0 || (lead === 0 && other.approval && !call.approval) ? other : call;
  });
}

/** Whether `copy` would take words, a call, a decision or a result from `stored`, if it replaced that. */
export function isBehind(copy: UIMessage, stored: UIMessage): boolean {
  const texts = ({ parts }: UIMessage) => parts.filter(({ type }) => type === "text").length;
  const find = finderIn(callsOf(copy));
  const isKept = (call: Call) => {
    const own = find(call);
    if (!own || progressOf(own) < progressOf(call)) return false;
    const decision = call.approval?.approved;
    if (decision !== undefined && decision !== own.approval?.approved) return false;
    const hasResult = call.state === "output-available" && !call.preliminary;
    return !hasResult || JSON.stringify(call.output) === JSON.stringify(own.output);
  };
  return texts(copy) < texts(stored) || !callsOf(stored).every(isKept);
}

/** Like `isBehind`, but a copy must also have the end of each text, and every other part, such as a file or data. */
export function lacksPartOf(copy: UIMessage, stored: UIMessage): boolean {
  const own = attachmentsOf(copy);
  const hasAttachments = attachmentsOf(stored).every((it) => own.includes(it));
  return isBehind(copy, stored) || lettersOf(copy) < lettersOf(stored) || !hasAttachments;
}

export function lettersOf({ parts }: UIMessage): number {
  const texts = parts.filter((part) => part.type === "text" || part.type === "reasoning");
  return texts.reduce((sum, { text }) => sum + text.length, 0);
}

/** The JSON of the parts that come whole, with the keys in order, since a page's messages may have been through a database. */
function attachmentsOf({ parts }: UIMessage): string[] {
  const inOrder = (_: string, value: unknown) =>
    value && typeof value === "object" && !Array.isArray(value)
      ? Object.fromEntries(Object.entries(value).sort(([one], [other]) => (one < other ? -1 : 1)))
      : value;
  return parts
    .filter((it) => !isToolUIPart(it) && !["text", "reasoning", "step-start"].includes(it.type))
    .map((it) => JSON.stringify({ ...it, providerMetadata: undefined }, inOrder));
}

/** The approvals on which a route runs tools, when it continues `answer`. */
export function pendingApprovals(answer: UIMessage | undefined): string[] {
  return callsOf(answer).flatMap(({ state, approval }) =>
    state === "approval-responded" && approval.approved ? approval.id : [],
  );
}

/** Gives each call an outcome, since no model takes a conversation that has gone on past a call without one. */
export function withCallsEnded<Message extends UIMessage>(message: Message): Message {
  return mapCalls(message, (call) => {
    const failed = { ...call, state: "output-error", errorText: NO_RESULT };
    switch (call.state) {
      case "input-available":
        return failed as Call;
      case "approval-requested":
        return { ...failed, approval: undefined, errorText: "This call was not approved." } as Call;
      case "approval-responded":
        return (call.approval.approved ? failed : { ...call, state: "output-denied" }) as Call;
      default:
        return call;
    }
  });
}

/** Hides the calls without an outcome from the model and the route. The chat keeps their furthest states. */
export function withOpenCallsHidden<Message extends UIMessage>(message: Message): Message {
  return mapCalls(message, (call) =>
    call.state.startsWith("output-")
      ? call
      : ({ ...call, state: "input-streaming", approval: undefined } as Call),
  );
}
