// Takes a message of the AI SDK apart into the chunks from which the SDK builds it again.

import { getToolName, isToolUIPart, type UIMessage, type UIMessageChunk } from "ai";

import type { Call } from "./chat-calls.js";

type Part = UIMessage["parts"][number];
export type CallChunk = Extract<UIMessageChunk, { type: "tool-input-available" }>;

/** The chunk for a user's answer to a request for approval, which the SDK has from version 7. */
export interface Decision {
  type: "tool-approval-response";
  approvalId: string;
  approved: boolean;
  reason?: string;
}

export function messageChunks(message: UIMessage): AsyncGenerator<UIMessageChunk> {
  return missingChunks([], [], message);
}

/** The chunks that make `message` of its beginning, which has the parts `shown` after the chunks `given`. */
export async function* missingChunks(
  shown: Part[],
  given: UIMessageChunk[],
  message: UIMessage,
): AsyncGenerator<UIMessageChunk> {
  yield { type: "start", messageId: message.id, messageMetadata: message.metadata };
  // The last parts of text that are shown are those that the given chunks have begun.
  const starts = given.filter((it) => it.type === "text-start" || it.type === "reasoning-start");
  let textsLeft = shown.filter(({ type }) => type === "text" || type === "reasoning").length;
  for (const [place, part] of message.parts.entries()) {
    const old = shown[place];
    if (part.type === "text" || part.type === "reasoning") {
      const { providerMetadata } = part;
      const begun = old && starts[starts.length - textsLeft--];
      if (old && !(begun && "state" in old && old.state === "streaming")) continue;
      const id = begun?.id ?? (("id" in part && (part.id as string)) || `part-${place}`);
      const delta = part.text.slice(old && "text" in old ? old.text.length : 0);
      if (!old) yield { type: `${part.type}-start`, id, providerMetadata };
      if (delta) yield { type: `${part.type}-delta`, id, delta };
      if (!old || part.state === "done") yield { type: `${part.type}-end`, id, providerMetadata };
    } else if (old && JSON.stringify(old) === JSON.stringify(part)) {
      continue;
    } else if (part.type === "step-start") {
      yield { type: "start-step" };
    } else if (isToolUIPart(part)) {
      yield* toolChunks(part, old && isToolUIPart(old) ? old : undefined);
    } else {
      // A file, a source or data is its own chunk.
      yield part;
    }
  }
}

function requestChunk(
  toolCallId: string,
  { approved, reason, ...request }: NonNullable<Call["approval"]>,
): UIMessageChunk {
  const { id: approvalId, descriptor: approvalDescriptor, ...rest } = request;
  const why = "requestReason" in rest && { reason: rest.requestReason };
  return {
    ...rest,
    ...why,
    type: "tool-approval-request",
    toolCallId,
    approvalId,
    approvalDescriptor,
  };
}

export function* decisionChunks({ approval }: Call): Generator<UIMessageChunk> {
  if (approval?.approved === undefined) return;
  const { id: approvalId, approved, reason } = approval;
  const decision: Decision = { type: "tool-approval-response", approvalId, approved, reason };
  yield decision as unknown as UIMessageChunk;
}

/** Shows a call without `tool-input-available`, which would have the page run the tool again. */
function* inputAsText({ input, ...call }: Omit<CallChunk, "type">): Generator<UIMessageChunk> {
  yield { ...call, type: "tool-input-start" };
  const inputTextDelta = JSON.stringify(input) ?? "";
  yield { type: "tool-input-delta", toolCallId: call.toolCallId, inputTextDelta };
}

/** The chunks that make `part` of the state that it is `shown` in. */
function* toolChunks(part: Call, shown: Call | undefined): Generator<UIMessageChunk> {
  const hasInput = shown !== undefined && shown.state !== "input-streaming";
  const { toolCallId, providerExecuted, title, toolMetadata } = part;
  const call = { toolCallId, providerExecuted, dynamic: part.type === "dynamic-tool" };
  const providerMetadata = "callProviderMetadata" in part ? part.callProviderMetadata : undefined;
  const tool = { ...call, toolName: getToolName(part), title, toolMetadata, providerMetadata };
  if (part.state === "input-available") {
    if (!hasInput) yield { type: "tool-input-available", ...tool, input: part.input };
    return;
  }
  // A valid call has a `rawInput` too, once it has been replayed.
  if (part.state === "output-error" && part.input === undefined && "rawInput" in part) {
    yield { type: "tool-input-error", ...tool, input: part.rawInput, errorText: part.errorText };
    return;
  }
  if (!hasInput) yield* inputAsText({ ...tool, input: part.input });
  if (part.approval && part.approval.id !== shown?.approval?.id)
    yield requestChunk(toolCallId, part.approval);
  if (shown?.approval?.approved === undefined) yield* decisionChunks(part);
  yield* resultChunks(part);
}

export function* resultChunks(part: Call): Generator<UIMessageChunk> {
  const { toolCallId, providerExecuted } = part;
  const result = {
    toolCallId,
    providerExecuted,
    dynamic: part.type === "dynamic-tool",
    providerMetadata: "resultProviderMetadata" in part ? part.resultProviderMetadata : undefined,
  };
  if (part.state === "output-available") {
    yield {
      type: "tool-output-available",
      ...result,
      output: part.output,
      preliminary: part.preliminary,
    };
  } else if (part.state === "output-error") {
    yield { type: "tool-output-error", ...result, errorText: part.errorText };
  } else if (part.state === "output-denied") {
    yield { type: "tool-output-denied", toolCallId };
  }
}
