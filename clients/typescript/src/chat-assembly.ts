// Builds an answer from its chunks, with the AI SDK's own reader.
//
// That reader copies the whole message after every chunk. So it is given few chunks, and a small message.

import { readUIMessageStream, type UIMessage, type UIMessageChunk } from "ai";

export function withMessageId(chunk: UIMessageChunk, messageId?: string): UIMessageChunk {
  return chunk.type === "start" ? { ...chunk, messageId } : chunk;
}

/** The answer that `chunks` make, by themselves or as the rest of `continued`. It ends before a chunk that does not fit, as on a page. */
export async function assemble<Message extends UIMessage>(
  continued: Message | undefined,
  chunks: UIMessageChunk[],
  onMisfit?: (error: unknown) => void,
): Promise<Message | undefined> {
  // The reader sees each tool's result only as its place in this list.
  const outputs: unknown[] = [];
  const hide = <T extends object>(it: T) => mapOutput(it, (output) => outputs.push(output) - 1);
  const show = <T extends object>(it: T) => mapOutput(it, (place) => outputs[place as number]);
  // An older record's ID may change in mid-answer. Its page went on with the last.
  const id = chunks.flatMap((chunk) => (chunk.type === "start" && chunk.messageId) || []).at(-1);
  const stream = new ReadableStream<UIMessageChunk>({
    start(output) {
      for (const chunk of joinDeltas(chunks))
        if (chunk.type !== "error") output.enqueue(hide(withMessageId(chunk, id)));
      output.close();
    },
  });
  const message = continued && structuredClone({ ...continued, parts: continued.parts.map(hide) });
  let answer: Message | undefined;
  for await (const state of readUIMessageStream({ message, stream, onError: onMisfit }))
    answer = state;
  return answer && { ...answer, parts: answer.parts.map(show) };
}

function mapOutput<T extends object>(it: T, map: (output: unknown) => unknown): T {
  return "output" in it && it.output !== undefined ? { ...it, output: map(it.output) } : it;
}

/** Joins the deltas of each part into its first, even if those of other parts come between them. */
function joinDeltas(chunks: UIMessageChunk[]): UIMessageChunk[] {
  const joined: UIMessageChunk[] = [];
  /** By part, the delta that takes its later ones. */
  const open = new Map<string, UIMessageChunk>();
  for (const chunk of chunks) {
    const id = "toolCallId" in chunk ? chunk.toolCallId : "id" in chunk ? chunk.id : "";
    const part = `${chunk.type.split("-", 1)[0]} ${id}`;
    const first = open.get(part);
    if (first && "delta" in first && "delta" in chunk) {
      first.delta += chunk.delta;
      first.providerMetadata = chunk.providerMetadata ?? first.providerMetadata;
    } else if (first && "inputTextDelta" in first && "inputTextDelta" in chunk) {
      first.inputTextDelta += chunk.inputTextDelta;
    } else {
      joined.push({ ...chunk });
      if (chunk.type === "start-step" || chunk.type === "finish-step") open.clear();
      else if (chunk.type.endsWith("-delta")) open.set(part, joined.at(-1)!);
      else open.delete(part);
    }
  }
  return joined;
}
