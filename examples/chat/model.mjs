// Stands in for a language model: an answer that comes a word at a time, and cannot be asked twice.

import { setTimeout as sleep } from "node:timers/promises";

const SPEECH = `I am only a script, but I talk slowly enough for you to break things. \
Go on: reload the page, kill the node that owns this chat, or stop me from another tab.

Each word that I say is appended to a stream, and the page shows nothing but that stream. \
So a reload loses nothing: the page reads it again from the start, and carries on with the live tail. \
A second tab would do the same.

A killed node loses nothing either, since no word was acknowledged before it was in the bucket. \
Another node takes the stream over, and the page asks it for whatever follows the last offset it saw. \
If I cannot tell whether a word got through, I send it again under the same number, \
and Freshet stores it once.

If you have read this far and no word is missing or doubled, it worked.`;

export const answerTo = (question) => `You asked: “${question}” ${SPEECH}`;

async function* speak(question, signal) {
  signal?.addEventListener("abort", () => console.log(`The model was aborted: ${question}`));
  yield { type: "text-start", id: "0" };
  for (const delta of answerTo(question).match(/\S+\s*/g)) {
    await sleep(90, undefined, { signal });
    yield { type: "text-delta", id: "0", delta };
  }
  yield { type: "text-end", id: "0" };
  const usage = { inputTokens: {}, outputTokens: {} };
  yield { type: "finish", finishReason: { unified: "stop" }, usage };
}

/** A model as the AI SDK knows them. Any provider's can take its place. */
export const model = {
  specificationVersion: "v3",
  provider: "example",
  modelId: "script",
  supportedUrls: {},
  doStream: async ({ prompt, abortSignal }) => ({
    stream: ReadableStream.from(speak(prompt.at(-1).content[0].text, abortSignal)),
  }),
};
