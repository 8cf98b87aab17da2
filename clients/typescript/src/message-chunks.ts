// Takes a message of the AI SDK apart into the chunks from which the SDK builds it again.

import {
  type DynamicToolUIPart,
  getToolName,
  isToolUIPart,
  type ToolUIPart,
  type UIMessage,
  type UIMessageChunk,
} from "ai";

export function* messageChunks(message: UIMessage): Generator<UIMessageChunk> {
  yield { type: "start", messageId: message.id, messageMetadata: message.metadata };
  for (const [place, part] of message.parts.entries()) {
    if (part.type === "text" || part.type === "reasoning") {
      const id = ("id" in part && (part.id as string)) || `part-${place}`;
      yield { type: `${part.type}-start`, id, providerMetadata: part.providerMetadata };
      yield { type: `${part.type}-delta`, id, delta: part.text };
      yield { type: `${part.type}-end`, id };
    } else if (part.type === "step-start") {
      yield { type: "start-step" };
    } else if (isToolUIPart(part)) {
      yield* toolChunks(part);
    } else {
      // A file, a source or data is its own chunk.
      yield part;
    }
  }
}

/**
 * No chunk carries the user's answer to a request for approval, so a rebuilt message has neither. A
 * denial is not valid without them, and becomes the error that the model is told of in any case.
 */
export function withoutApproval(chunk: UIMessageChunk): UIMessageChunk {
  if (chunk.type !== "tool-output-denied") return chunk;
  return { ...chunk, type: "tool-output-error", errorText: "The user denied this call." };
}

function* toolChunks(part: ToolUIPart | DynamicToolUIPart): Generator<UIMessageChunk> {
  const { toolCallId, providerExecuted, title } = part;
  const call = { toolCallId, providerExecuted, dynamic: part.type === "dynamic-tool" };
  const providerMetadata = "callProviderMetadata" in part ? part.callProviderMetadata : undefined;
  const tool = { ...call, toolName: getToolName(part), title, providerMetadata };
  if (part.state === "input-available") {
    yield { type: "tool-input-available", ...tool, input: part.input };
    return;
  }
  // A valid call has a `rawInput` too, once it has been replayed.
  if (part.state === "output-error" && part.input === undefined && "rawInput" in part) {
    yield { type: "tool-input-error", ...tool, input: part.rawInput, errorText: part.errorText };
    return;
  }
  // The input goes as text, since `tool-input-available` would have the page run the tool again.
  yield { type: "tool-input-start", ...tool };
  yield { type: "tool-input-delta", toolCallId, inputTextDelta: JSON.stringify(part.input) ?? "" };
  if (part.state === "approval-requested") {
    yield { type: "tool-approval-request", toolCallId, approvalId: part.approval.id };
  } else if (part.state === "output-available") {
    yield { type: "tool-output-available", ...call, output: part.output };
  } else if (part.state === "output-error") {
    yield { type: "tool-output-error", ...call, errorText: part.errorText };
  } else if (part.state === "output-denied") {
    yield withoutApproval({ type: "tool-output-denied", toolCallId });
  }
}
