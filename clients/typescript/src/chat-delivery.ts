// Gives a page an answer's chunks, so that no tool runs twice and no call goes backwards.
//
// The SDK builds a resumed answer afresh from its chunks. These lack what the page has added and not yet
// posted, and they make the SDK call `onToolCall` as if each call were new.

import { type AbstractChat, isToolUIPart, type UIMessage, type UIMessageChunk } from "ai";

import { assemble } from "./chat-assembly.js";
import { type Call, callsOf, withCallsOf } from "./chat-calls.js";
import {
  type CallChunk,
  type Decision,
  decisionChunks,
  messageChunks,
  resultChunks,
} from "./message-chunks.js";

/** What a transport uses of the SDK's chat. */
export type PageChat<Message extends UIMessage> = Pick<
  AbstractChat<Message>,
  "id" | "messages" | "status" | "addToolApprovalResponse"
>;

type Chunks = AsyncIterable<UIMessageChunk>;

/** Changes nothing. The SDK asks for a chunk only as it applies the earlier ones, so a few of these wait for that. */
const NOTHING: UIMessageChunk = { type: "message-metadata", messageMetadata: undefined };
const MAX_CHUNKS_UNAPPLIED = 16;

/** Passes on chunks, but has the page run only the calls that it may `take`. */
export async function* withEachCallOnce(
  chunks: Chunks,
  take: (call: string) => boolean | Promise<boolean>,
): AsyncGenerator<UIMessageChunk> {
  const passed: string[] = [];
  for await (const chunk of chunks) {
    if (chunk.type !== "tool-input-available" || chunk.providerExecuted) {
      yield chunk;
      continue;
    }
    // Calls of different steps may have the same ID.
    const earlier = passed.filter((id) => id === chunk.toolCallId).length;
    passed.push(chunk.toolCallId);
    yield (await take(`${earlier} ${chunk.toolCallId}`)) ? chunk : shownButNotRun(chunk);
  }
}

/**
 * Only this chunk makes a call wait for its result, and the SDK runs the page's tool for it unless the provider
 * has run that. It asks twice: for the message, which must have the truth, and then to decide on `onToolCall`.
 */
function shownButNotRun(chunk: CallChunk): CallChunk {
  let reads = 0;
  return {
    ...chunk,
    get providerExecuted() {
      return reads++ === 0 ? chunk.providerExecuted : true;
    },
  };
}

/** A whole answer: what its turn has `continued`, and then the turn's chunks. No call is behind the page's `callsShown`. */
export async function* wholeAnswer(
  continued: UIMessage | undefined,
  chunks: AsyncGenerator<UIMessageChunk>,
  callsShown: (messageId: string) => Call[],
): AsyncGenerator<UIMessageChunk> {
  const earlierCalls = callsOf(continued).length;
  // The answer's start empties the page's copy, and the SDK drops a result whose call is not there. So the
  // start waits until the turn's chunks are at hand, unless the page has none of the turn's calls.
  const mayBegin = continued && callsShown(continued.id).length <= earlierCalls;
  const first: UIMessageChunk | undefined = mayBegin ? undefined : (await chunks.next()).value;
  const id = continued?.id ?? (first?.type === "start" && first.messageId);
  const shown = id ? callsShown(id) : [];
  try {
    if (continued)
      yield* withEachCallOnce(messageChunks(withCallsOf(continued, shown)), () => false);
    if (first) yield first;
    yield* withCallsAsShown(chunks, shown.slice(earlierCalls));
  } finally {
    await chunks.return(undefined);
  }
}

/** Passes on a turn's chunks. Behind each call it puts the decision and the result that the call has among `shown`. */
async function* withCallsAsShown(
  chunks: Chunks,
  shown: readonly Call[],
): AsyncGenerator<UIMessageChunk> {
  const left = [...shown];
  for await (const chunk of chunks) {
    yield chunk;
    if (!("toolCallId" in chunk)) continue;
    const place = left.findIndex(({ toolCallId }) => toolCallId === chunk.toolCallId);
    const call = left[place];
    const callsEnd = call?.approval ? "tool-approval-request" : "tool-input-available";
    if (!call || (chunk.type !== callsEnd && chunk.type !== "tool-input-error")) continue;
    left.splice(place, 1);
    yield* decisionChunks(call);
    yield* resultChunks(call);
  }
}

/** Passes on chunks. Version 6 of the SDK has no chunk for a decision, so it gets those as a user gives them. */
export async function* withDecisionsMade<Message extends UIMessage>(
  chunks: Chunks,
  page: PageChat<Message>,
): AsyncGenerator<UIMessageChunk> {
  for await (const chunk of chunks) {
    if ((chunk.type as string) !== "tool-approval-response" || (await takesDecisions())) {
      yield chunk;
      continue;
    }
    const { approvalId: id, approved, reason } = chunk as unknown as Decision;
    const isAsked = (call: Call) => call.state === "approval-requested" && call.approval.id === id;
    for (let chunks = 0; chunks < MAX_CHUNKS_UNAPPLIED; chunks++) {
      yield NOTHING;
      // A chat that is not streaming would post the decision.
      if (page.status !== "streaming" || !page.messages.flatMap(callsOf).some(isAsked)) continue;
      // The SDK notes the answer as the one that the next `sendMessage()` continues, even after later answers.
      const notes = page as { pendingApprovalMessageId?: string };
      const pending = notes.pendingApprovalMessageId;
      await page.addToolApprovalResponse({ id, approved, reason });
      notes.pendingApprovalMessageId = pending;
      break;
    }
  }
}

let probe: Promise<UIMessage | undefined> | undefined;

async function takesDecisions(): Promise<boolean> {
  const decision: Decision = { type: "tool-approval-response", approvalId: "a", approved: true };
  probe ??= assemble(undefined, [
    { type: "tool-input-available", toolCallId: "call", toolName: "tool", input: {} },
    { type: "tool-approval-request", toolCallId: "call", approvalId: "a" },
    decision as unknown as UIMessageChunk,
  ]);
  return (await probe)?.parts.find(isToolUIPart)?.state === "approval-responded";
}
