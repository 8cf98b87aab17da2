// The routes and the page of docs/chats.md, with the AI SDK's own chat and `streamText`, and a scripted model.

import { AbstractChat, convertToModelMessages, isToolUIPart, jsonSchema, streamText } from "ai";
import { Freshet } from "freshet-client";
import { FreshetChatTransport, stopAnswer, storeAnswer } from "freshet-client/ai";

export class Chat extends AbstractChat {
  constructor({ messages, ...options }) {
    const state = {
      status: "ready",
      messages,
      pushMessage: (message) => state.messages.push(message),
      popMessage: () => state.messages.pop(),
      replaceMessage: (place, message) => (state.messages[place] = message),
      snapshot: (value) => structuredClone(value),
    };
    super({ ...options, state });
    options.transport.attach(this);
  }

  get texts() {
    return this.messages.map(({ parts }) => parts.map((part) => part.text).join(""));
  }
}

export function* words(...deltas) {
  yield { type: "text-start", id: "0" };
  for (const delta of deltas) yield { type: "text-delta", id: "0", delta };
  yield { type: "text-end", id: "0" };
}

export const call = (toolName, toolCallId = toolName) => ({
  type: "tool-call",
  toolName,
  toolCallId,
  input: "{}",
});

export const callsIn = (messages) => messages.flatMap(({ parts }) => parts.filter(isToolUIPart));

/** Each message's words, and the states of its calls. */
export const gist = (messages) =>
  messages.map(({ parts }) =>
    parts.map((it) => (isToolUIPart(it) ? `[${it.toolCallId} ${it.state}]` : it.text)).join(""),
  );

/** Answers the request for approval of a call, without posting that. */
export function decide(chat, toolCallId, approved, reason) {
  const { id } = callsIn(chat.messages).find((it) => it.toolCallId === toolCallId).approval;
  return chat.addToolApprovalResponse({ id, approved, reason });
}

/** A promise that its `open` resolves. */
export function gate() {
  let open;
  return Object.assign(new Promise((resolve) => (open = resolve)), { open });
}

/** A model's answer, which it gives once `opened` has resolved. */
export async function* held(opened, ...calls) {
  await opened;
  yield* [...words("held"), ...calls];
}

/** A device's network, for a client's `fetch`. Cutting it breaks the open requests too. */
export class Link {
  #cut = new AbortController();
  refusals = 0;

  fetch = (url, init) => {
    const signal = AbortSignal.any([init.signal, this.#cut.signal]);
    if (this.isCut) this.refusals++;
    return fetch(url, { ...init, signal });
  };

  get isCut() {
    return this.#cut.signal.aborted;
  }

  cut() {
    this.#cut.abort(new TypeError("offline"));
  }

  mend() {
    if (this.isCut) this.#cut = new AbortController();
  }
}

let chats = 0;

/** An application with one chat. Its tool `pay` needs an approval, and `locate` is the page's. */
export class App {
  id = `chat-${chats++}`;
  stream = `chats/${this.id}`;
  /** What the model is to say in each of its next turns, and the prompts that it has been given. */
  script = [];
  prompts = [];
  /** The IDs of the calls of `pay` that have run. */
  payments = [];
  /** What has come of storing each answer. */
  outcomes = [];
  tools = {
    pay: { needsApproval: true, execute: (_, { toolCallId }) => this.payments.push(toolCallId) },
    locate: {},
  };

  constructor(cluster) {
    this.connect = (options) =>
      new Freshet({ url: cluster.urls, token: cluster.token(), ...options });
    this.client = this.connect();
    this.routeClient = this.connect({ token: cluster.token({ read: [] }) });
  }

  speak() {
    return this.script.shift() ?? words("ok");
  }

  toChunks(result) {
    return result.toUIMessageStream();
  }

  route = async (url, { body }) => {
    const { messages, turns } = JSON.parse(body);
    const { routeClient: client, stream } = this;
    if (url.endsWith("/stop")) return new Response(await stopAnswer({ client, stream, turns }));
    const doStream = async ({ prompt }) => {
      this.prompts.push(JSON.stringify(prompt));
      return { stream: ReadableStream.from(withFinish(this.speak())) };
    };
    const inputSchema = jsonSchema({ type: "object" });
    const options = {
      model: {
        specificationVersion: "v3",
        provider: "script",
        modelId: "script",
        supportedUrls: {},
        doStream,
      },
      prompt: await convertToModelMessages(messages),
      tools: Object.fromEntries(
        Object.entries(this.tools).map(([name, tool]) => [name, { inputSchema, ...tool }]),
      ),
      onError() {},
    };
    const answer = (abortSignal) => this.toChunks(streamText({ ...options, abortSignal }));
    const { response, stored } = await storeAnswer({
      producer: client.producer({ create: true }),
      stream,
      message: messages.at(-1),
      answer,
    });
    this.outcomes.push(stored.catch((error) => error));
    return response;
  };

  /** Opens the chat as a page does when it loads. */
  async open(options) {
    const transport = new FreshetChatTransport({
      client: this.client,
      fetch: this.route,
      ...options,
    });
    return new Chat({ id: this.id, transport, messages: await transport.loadMessages(this.id) });
  }

  /** Opens the chat with messages that a server has loaded. */
  async openRendered({ fetch = this.route, ...options } = {}) {
    const transport = new FreshetChatTransport({ client: this.client, fetch });
    return new Chat({ id: this.id, transport, messages: (await this.open()).messages, ...options });
  }

  /** The stored messages, once every route has ended. */
  async history() {
    await Promise.all(this.outcomes);
    return (await this.open()).messages;
  }

  /** The stored messages, loaded in the smallest pages. */
  async historyInPages() {
    let page = await new FreshetChatTransport({ client: this.client }).loadPage(this.id, {
      size: 1,
    });
    const { messages } = page;
    while (page.older) messages.unshift(...(page = await page.older()).messages);
    return messages;
  }
}

async function* withFinish(parts) {
  yield* parts;
  yield {
    type: "finish",
    finishReason: { unified: "stop" },
    usage: { inputTokens: {}, outputTokens: {} },
  };
}
