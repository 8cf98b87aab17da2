// Takes a message of the AI SDK apart into the chunks from which the SDK builds it again.

import {
  type DynamicToolUIPart,
  getToolName,
  isToolUIPart,
  type ToolUIPart,
  type UIMessage,
  type UIMessageChunk,
} from "ai";

import { assemble } from "./chat-assembly.js";

type Part = UIMessage["parts"][number];
type CallChunk = Extract<UIMessageChunk, { type: "tool-input-available" }>;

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
      yield* toolChunks(part, !!old && isToolUIPart(old) && old.state !== "input-streaming");
    } else {
      // A file, a source or data is its own chunk.
      yield part;
    }
  }
}

function* approvalChunks(
  toolCallId: string,
  { approved, reason, ...request }: NonNullable<ToolUIPart["approval"]>,
): Generator<UIMessageChunk> {
  const { id: approvalId, descriptor: approvalDescriptor, ...rest } = request;
  const why = "requestReason" in rest && { reason: rest.requestReason };
  yield {
    ...rest,
    ...why,
    type: "tool-approval-request",
    toolCallId,
    approvalId,
    approvalDescriptor,
  };
  const decision: unknown = { type: "tool-approval-response", approvalId, approved, reason };
  if (approved !== undefined) yield decision as UIMessageChunk;
}

let probe: Promise<UIMessage | undefined> | undefined;

/** Whether the SDK has a chunk for the user's answer to a request for approval, as it does from version 7. */
async function takesDecisions(): Promise<boolean> {
  probe ??= assemble(undefined, [
    { type: "tool-input-available", toolCallId: "call", toolName: "tool", input: {} },
    ...approvalChunks("call", { id: "approval", approved: true }),
  ]);
  return (await probe)?.parts.find(isToolUIPart)?.state === "approval-responded";
}

/** A denial is not valid in a message that lacks its decision. It then becomes the error that the model is told of. */
export async function asRebuilt(chunk: UIMessageChunk): Promise<UIMessageChunk> {
  if (chunk.type !== "tool-output-denied" || (await takesDecisions())) return chunk;
  return { ...chunk, type: "tool-output-error", errorText: "The user denied this call." };
}

/** Passes on an answer's chunks, but has the page run no call that it has been `given`, and adds the others to that list. */
export async function* withEachCallOnce(
  chunks: AsyncIterable<UIMessageChunk>,
  given: string[],
): AsyncGenerator<UIMessageChunk> {
  const passed: string[] = [];
  for await (const chunk of chunks) {
    if (chunk.type !== "tool-input-available") {
      yield chunk;
      continue;
    }
    // Calls of different steps may have the same ID, and another reader of the answer may be adding to the list.
    const count = (ids: string[]) => ids.filter((id) => id === chunk.toolCallId).length;
    passed.push(chunk.toolCallId);
    const isNew = count(passed) > count(given);
    if (isNew) given.push(chunk.toolCallId);
    yield isNew ? chunk : shownButNotRun(chunk);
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

/** Shows a call without `tool-input-available`, which would have the page run the tool again. */
function* inputAsText({ input, ...call }: Omit<CallChunk, "type">): Generator<UIMessageChunk> {
  yield { ...call, type: "tool-input-start" };
  const inputTextDelta = JSON.stringify(input) ?? "";
  yield { type: "tool-input-delta", toolCallId: call.toolCallId, inputTextDelta };
}

async function* toolChunks(
  part: ToolUIPart | DynamicToolUIPart,
  hasInput: boolean,
): AsyncGenerator<UIMessageChunk> {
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
  const result = {
    ...call,
    providerMetadata: "resultProviderMetadata" in part ? part.resultProviderMetadata : undefined,
  };
  if (part.approval && (part.state === "approval-requested" || (await takesDecisions()))) {
    yield* approvalChunks(toolCallId, part.approval);
  }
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
    yield await asRebuilt({ type: "tool-output-denied", toolCallId });
  }
}
