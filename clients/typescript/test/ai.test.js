// The transport, under the AI SDK's own chat class.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { validateUIMessages } from "ai";
import { Freshet } from "freshet-client";
import { FreshetChatTransport, stopAnswer, storeAnswer } from "freshet-client/ai";

import { range, startCluster, until, values } from "../../../testing/clients/rig.js";
import { Chat } from "./chat-rig.js";

async function* say(...words) {
  yield { type: "start" };
  yield { type: "text-start", id: "0" };
  for (const word of words) {
    yield { type: "text-delta", id: "0", delta: typeof word === "string" ? word : await word() };
  }
  yield { type: "text-end", id: "0" };
  yield { type: "finish" };
}

test("the AI SDK", { timeout: 180_000 }, async (t) => {
  const cluster = await startCluster(t);
  const admin = new Freshet({ url: cluster.urls, token: cluster.token() });
  // A route needs no right to read.
  const routeClient = () => new Freshet({ url: cluster.urls, token: cluster.token({ read: [] }) });
  const producer = routeClient().producer({ create: true });
  // The answers that the model is to give, and what came of storing each.
  const answers = [];
  const outcomes = [];

  /** The application's route. */
  async function route(url, { body }) {
    const { id, messages, turns } = JSON.parse(body);
    if (url === "/api/chat/stop") {
      await stopAnswer({ client: routeClient(), stream: `chats/${id}`, turns });
      return new Response();
    }
    const next = answers.shift();
    const answer = typeof next === "function" ? next : () => next;
    const turn = { stream: `chats/${id}`, message: messages.at(-1), answer };
    const { response, stored } = await storeAnswer({ producer, ...turn });
    outcomes.push(stored.catch((error) => error));
    return response;
  }

  /** Opens a chat as a page does when it loads. */
  async function open(id, options) {
    const token = cluster.token({ read: [`chats/${id}`], write: [] });
    const client = new Freshet({ url: cluster.urls, token });
    const transport = new FreshetChatTransport({ client, fetch: route, ...options });
    return new Chat({ id, transport, messages: await transport.loadMessages(id) });
  }

  async function tokenStreams(id) {
    const names = [];
    for await (const { name } of admin.list(`chats/${id}/`)) names.push(name);
    return names;
  }

  await t.test(
    "a reloaded chat has the same messages, edits and regenerations included",
    async () => {
      const chat = await open("history");
      answers.push(say("a", "1"), say("b", "1"), say("b", "2"), say("c"));
      await chat.sendMessage({ text: "A" });
      await chat.sendMessage({ text: "B" });
      await chat.regenerate();
      assert.deepEqual(chat.texts, ["A", "a1", "B", "b2"]);
      assert.deepEqual((await open("history")).texts, chat.texts);
      await chat.sendMessage({ text: "C", messageId: chat.messages[0].id });

      const reloaded = await open("history");
      await reloaded.resumeStream();
      assert.deepEqual(reloaded.texts, ["C", "c"]);
      assert.equal(reloaded.messages[1].id, chat.messages[1].id);
    },
  );

  await t.test("an answer goes on without its page, and is resumed early or late", async () => {
    let mayFinish = false;
    answers.push(say("before ", () => until(() => mayFinish && "after")));
    const chat = await open("resumed");
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before ");
    await chat.stop();
    await sent;

    const early = await open("resumed");
    const late = await open("resumed");
    const resumed = [early.resumeStream(), chat.resumeStream()];
    await until(() => early.texts[1] === "before " && chat.status === "streaming");
    mayFinish = true;
    await Promise.all(resumed);
    await late.resumeStream();
    for (const each of [chat, early, late]) assert.deepEqual(each.texts, ["Q", "before after"]);
  });

  /** Asks, and stops the page in mid-answer. The model goes on once `finish` is called. */
  async function askAndStop(chat, text) {
    let mayFinish = false;
    answers.push(say("before ", () => until(() => mayFinish && "after")));
    const place = chat.messages.length + 1;
    const sent = chat.sendMessage({ text });
    await until(() => chat.texts[place] === "before ");
    await chat.stop();
    await sent;
    const stored = outcomes.at(-1);
    return { finish: () => ((mayFinish = true), stored) };
  }

  await t.test("a page resumes no answer of a later chat of the same name", async () => {
    const client = new Freshet({ url: cluster.urls, token: cluster.token() });
    const transport = new FreshetChatTransport({ client });
    await producer.append("chats/reused", { message: { id: "q", role: "user", parts: [] } });
    transport.attach({ id: "reused", messages: await transport.loadMessages("reused") });
    await client.delete("chats/reused");
    answers.push(say("for the later chat"));
    await (await open("reused")).sendMessage({ text: "Q" });

    const resumed = await transport.reconnectToStream({ chatId: "reused" });
    await assert.rejects(resumed.getReader().read(), { code: "not_found" });
  });

  await t.test("a reload does not resume an answer that has been replaced", async () => {
    let step = 0;
    const more = (at) => () => until(() => step >= at && "old ");
    answers.push(say("old ", more(1), more(2)), say("new"));
    const chat = await open("replaced");
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "old ");
    await chat.stop();
    await sent;
    await chat.regenerate();
    const client = new Freshet({ url: cluster.urls, token: cluster.token() });
    const transport = new FreshetChatTransport({ client });
    transport.attach({ id: "replaced", messages: chat.messages });
    const resumed = [await transport.reconnectToStream({ chatId: "replaced" })];
    // The chat's last record is then that of the replaced answer.
    step = 2;
    await outcomes.at(-2);
    resumed.push(await transport.reconnectToStream({ chatId: "replaced" }));
    for (const each of resumed) await each?.cancel();
    assert.deepEqual(
      [resumed, (await open("replaced")).texts],
      [
        [null, null],
        ["Q", "new"],
      ],
    );
  });

  await t.test("the last answer is resumed though an earlier one has ended since", async () => {
    const first = await askAndStop(await open("overlap"), "A");
    // This page has left the first answer out, and never resumes it.
    const chat = await open("overlap");
    const second = await askAndStop(chat, "B");
    await first.finish();
    let isOver = false;
    const resumed = chat.resumeStream().then(() => (isOver = true));
    await until(() => isOver || chat.status === "streaming");
    await second.finish();
    await resumed;
    assert.deepEqual(chat.texts, ["A", "B", "before after"]);
  });

  await t.test("an answer that continues after a tool's result is resumed whole", async () => {
    async function* askTool() {
      for await (const chunk of say("Let me look.")) if (chunk.type !== "finish") yield chunk;
      yield { type: "tool-input-available", toolCallId: "t", toolName: "where", input: { n: 1 } };
      yield { type: "finish" };
    }
    let mayFinish = false;
    answers.push(
      askTool(),
      say("before ", () => until(() => mayFinish && "after")),
    );
    const chat = await open("tool");
    await chat.sendMessage({ text: "Q" });
    await chat.addToolOutput({ tool: "where", toolCallId: "t", output: "Oslo" });
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "Let me look.before ");

    const reloaded = await open("tool");
    reloaded.onToolCall = () => assert.fail("the tool has been run already");
    mayFinish = true;
    await Promise.all([sent, reloaded.resumeStream()]);
    const json = ({ messages }) => JSON.parse(JSON.stringify(messages));
    assert.deepEqual([json(reloaded), reloaded.error], [json(chat), undefined]);
  });

  await t.test("a reload keeps a tool's result that came with the next question", async () => {
    async function* askTool() {
      yield { type: "tool-input-available", toolCallId: "t", toolName: "where", input: {} };
    }
    answers.push(askTool(), say("b"));
    const chat = await open("amended");
    await chat.sendMessage({ text: "A" });
    await chat.addToolOutput({ tool: "where", toolCallId: "t", output: "Oslo" });
    await chat.sendMessage({ text: "B" });
    const json = ({ messages }) => JSON.parse(JSON.stringify(messages));
    assert.deepEqual(json(await open("amended")), json(chat));
  });

  await t.test("a page that is behind takes nothing from a stored answer", async () => {
    async function* askTool() {
      yield { type: "tool-input-available", toolCallId: "t", toolName: "where", input: {} };
    }
    answers.push(askTool(), say("b"), say("c"));
    const chat = await open("behind");
    await chat.sendMessage({ text: "A" });
    const behind = await open("behind");
    await chat.addToolOutput({ tool: "where", toolCallId: "t", output: "Oslo" });
    await chat.sendMessage({ text: "B" });
    await behind.sendMessage({ text: "C" });
    assert.equal((await open("behind")).messages[1].parts[0].output, "Oslo");
  });

  await t.test("calls of two steps that have the same ID keep their own results", async () => {
    const toolCallId = "call_0";
    async function* askTwice() {
      yield { type: "start-step" };
      yield { type: "tool-input-available", toolCallId, toolName: "find", input: {} };
      yield { type: "tool-output-available", toolCallId, output: "paid" };
      yield { type: "finish-step" };
      yield { type: "start-step" };
      yield { type: "tool-input-available", toolCallId, toolName: "refund", input: {} };
    }
    answers.push(askTwice(), say("b"));
    const chat = await open("same-id");
    await chat.sendMessage({ text: "A" });
    await chat.addToolOutput({ tool: "refund", toolCallId, output: "yes" });
    await chat.sendMessage({ text: "B" });
    const calls = (await open("same-id")).messages[1].parts.filter((part) => part.toolCallId);
    assert.deepEqual(
      calls.map(({ type, output }) => `${type} ${output}`),
      ["tool-find paid", "tool-refund yes"],
    );
  });

  await t.test("a resumed answer keeps the text of a call that was not valid", async () => {
    async function* askBadly() {
      yield {
        type: "tool-input-error",
        toolCallId: "t",
        toolName: "where",
        input: "{",
        errorText: "bad",
      };
    }
    let mayFinish = false;
    answers.push(
      askBadly(),
      say("before ", () => until(() => mayFinish && "after")),
    );
    const chat = await open("invalid");
    await chat.sendMessage({ text: "Q" });
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "before ");
    const reloaded = await open("invalid");
    mayFinish = true;
    await Promise.all([sent, reloaded.resumeStream()]);
    assert.equal(reloaded.messages[1].parts[0].rawInput, "{");
  });

  await t.test("an answer that continues after an approval is resumed as a valid one", async () => {
    const toolCallId = "t";
    async function* ask() {
      yield { type: "tool-input-available", toolCallId, toolName: "pay", input: {} };
      yield { type: "tool-approval-request", toolCallId, approvalId: "a" };
    }
    for (const [approved, outcome] of [
      [true, { type: "tool-output-available", toolCallId, output: "paid" }],
      [false, { type: "tool-output-denied", toolCallId }],
    ]) {
      let mayFinish = false;
      async function* goOn() {
        yield { type: "start" };
        await until(() => mayFinish);
        yield outcome;
      }
      answers.push(ask(), goOn());
      const chat = await open(`approved-${approved}`);
      await chat.sendMessage({ text: "Q" });
      await chat.addToolApprovalResponse({ id: "a", approved });
      const begun = outcomes.length;
      const sent = chat.sendMessage();
      await until(() => outcomes.length > begun);

      const reloaded = await open(`approved-${approved}`);
      mayFinish = true;
      await Promise.all([sent, reloaded.resumeStream()]);
      await validateUIMessages({ messages: reloaded.messages });
      assert.equal(
        reloaded.messages[1].parts[0].state,
        `output-${approved ? "available" : "denied"}`,
      );
    }
  });

  await t.test("answers without a start chunk are all there after a reload", async () => {
    const chat = await open("startless");
    for (const text of ["A", "B"]) {
      const answer = say(text.toLowerCase());
      await answer.next();
      answers.push(answer);
      await chat.sendMessage({ text });
    }
    const reloaded = await open("startless");
    assert.deepEqual(reloaded.texts, ["A", "a", "B", "b"]);
    assert.equal(reloaded.messages[1].id, chat.messages[1].id);
  });

  await t.test("the answer of a chat that was cleared is not mixed into the next", async () => {
    const client = new Freshet({ url: cluster.urls, token: cluster.token() });
    let mayBegin = false;
    async function* late() {
      await until(() => mayBegin);
      yield* say("secret");
    }
    const message = { id: "old", role: "user", parts: [] };
    const old = await storeAnswer({ producer, stream: "chats/cleared", message, answer: late });
    await client.delete("chats/cleared");
    const next = await askAndStop(await open("cleared"), "Q");
    mayBegin = true;
    const failure = await old.stored.catch((error) => error.code);
    await next.finish();
    assert.deepEqual(
      [failure, (await open("cleared")).texts],
      ["not_found", ["Q", "before after"]],
    );
  });

  await t.test("a reload keeps the parts that came before an answer's start", async () => {
    const chunks = [
      { type: "data-order", data: 5 },
      { type: "start", messageId: "the SDK's" },
      { type: "data-more", data: 6 },
    ];
    answers.push(chunks);
    const chat = await open("early-parts");
    await chat.sendMessage({ text: "Q" });
    const json = ({ messages }) => JSON.parse(JSON.stringify(messages));
    assert.equal(chat.messages[1].parts.length, 2);
    assert.deepEqual(json(await open("early-parts")), json(chat));
    const stored = await values(admin.read((await tokenStreams("early-parts"))[0]));
    assert.equal(new Set(stored.flatMap(({ chunk }) => chunk?.messageId ?? [])).size, 1);

    // An earlier release stored both IDs, and its page went on with the second.
    await producer.appendAll("chats/two-ids", [
      { message: chat.messages[0] },
      ...[{ type: "start", messageId: "ours" }, ...chunks].map((chunk) => ({ turn: 0, chunk })),
      { turn: 0, done: true },
    ]);
    assert.deepEqual(json(await open("two-ids"))[1], { ...json(chat)[1], id: "the SDK's" });
  });

  const callOfTool = (toolCallId) => ({
    type: "tool-input-available",
    toolCallId,
    toolName: "where",
    input: { order: 7 },
  });

  await t.test("a reload keeps a tool's result that was given to an earlier answer", async () => {
    for (const next of [{ text: "C" }, undefined]) {
      const id = `earlier-${Boolean(next)}`;
      answers.push([callOfTool("t")], say("b"), say("c"), say("d"));
      const chat = await open(id);
      await chat.sendMessage({ text: "A" });
      await chat.sendMessage({ text: "B" });
      await chat.addToolOutput({ tool: "where", toolCallId: "t", output: "Oslo" });
      await chat.sendMessage(next);
      await chat.sendMessage({ text: "D" });
      assert.equal((await open(id)).messages[1].parts[0].output, "Oslo");
      const client = new Freshet({ url: cluster.urls, token: cluster.token() });
      const stored = JSON.stringify(await values(client.read(`chats/${id}`)));
      assert.equal(stored.match(/Oslo/g).length, 1);
    }
  });

  await t.test("a page that is behind hides no later turn by continuing an answer", async () => {
    answers.push([callOfTool("t")], say("b"), say("a"));
    const chat = await open("stale");
    await chat.sendMessage({ text: "A" });
    const behind = await open("stale");
    await chat.sendMessage({ text: "B" });
    await behind.addToolOutput({ tool: "where", toolCallId: "t", output: "Oslo" });
    await behind.sendMessage();
    assert.deepEqual((await open("stale")).texts, ["A", "a", "B", "b"]);
  });

  /** Opens a chat in which release 0.2.0 has stored a continued answer under a new ID. */
  async function openWithTwoAnswers(id) {
    answers.push(say("a"));
    const chat = await open(id);
    await chat.sendMessage({ text: "Q" });
    const message = { ...JSON.parse(JSON.stringify(chat.lastMessage)), repeats: true };
    const turn = await producer.append(`chats/${id}`, { message, tokens: "b".repeat(24) });
    const answer = { id: "b", role: "assistant", parts: [] };
    await producer.append(`chats/${id}`, { turn, done: true, answer });
    return open(id);
  }

  await t.test("a regeneration replaces an answer that follows another answer", async () => {
    const chat = await openWithTwoAnswers("two-answers");
    answers.push([{ type: "start", messageId: "c" }]);
    await chat.regenerate();
    const ids = ({ messages }) => messages.slice(2).map(({ id }) => id);
    assert.deepEqual(ids(await open("two-answers")), ["c"]);
  });

  await t.test("a regeneration leaves the answer before it alone", async () => {
    let mayFinish = false;
    const chat = await openWithTwoAnswers("answer-before");
    answers.push(say("before ", () => until(() => mayFinish && "after")));
    const sent = chat.regenerate();
    await until(() => chat.texts.includes("before "));
    const resumed = await open("answer-before");
    mayFinish = true;
    await Promise.all([sent, resumed.resumeStream()]);
    for (const each of [chat, resumed, await open("answer-before")]) {
      assert.deepEqual(each.texts, ["Q", "a", "before after"]);
    }
  });

  await t.test("an earlier answer that continues overwrites no later one", async () => {
    // A route that has `originalMessages` names the last answer.
    for (const messageId of [undefined, "last"]) {
      const id = `continued-${messageId}`;
      let mayFinish = false;
      async function* named(messageId, answer) {
        for await (const chunk of answer) {
          yield chunk.type === "start" ? { ...chunk, messageId } : chunk;
        }
      }
      const approval = { type: "tool-approval-request", toolCallId: "t", approvalId: "p" };
      const slow = say("before ", () => until(() => mayFinish && "after"));
      answers.push([callOfTool("t"), approval], named("last", say("b")), named(messageId, slow));
      const chat = await open(id);
      await chat.sendMessage({ text: "A" });
      await chat.sendMessage({ text: "B" });
      await chat.addToolApprovalResponse({ id: "p", approved: true });
      const sent = chat.sendMessage();
      await until(() => chat.texts.includes("before "));
      const resumed = await open(id);
      mayFinish = true;
      await Promise.all([sent, resumed.resumeStream()]);
      for (const each of [chat, resumed, await open(id)]) {
        assert.deepEqual(each.texts, ["A", "before after", "B", "b"]);
      }
    }
  });

  await t.test("a call that has failed keeps its input through two resumptions", async () => {
    answers.push([
      callOfTool("t"),
      { type: "tool-output-error", toolCallId: "t", errorText: "no" },
    ]);
    let chat = await open("twice");
    await chat.sendMessage({ text: "Q" });
    for (const _ of range(2)) {
      let mayFinish = false;
      answers.push(say(() => until(() => mayFinish && "more")));
      const begun = outcomes.length;
      const sent = chat.sendMessage();
      await until(() => outcomes.length > begun);
      chat = await open("twice");
      mayFinish = true;
      await Promise.all([sent, chat.resumeStream()]);
    }
    assert.deepEqual(chat.messages[1].parts[0].input, { order: 7 });
  });

  await t.test("a model's failure reaches the page without its details", async () => {
    answers.push(say("half", () => Promise.reject(new Error("secret"))));
    const chat = await open("failed");
    await chat.sendMessage({ text: "Q" });
    assert.equal(chat.error.message, "The answer could not be finished.");
    assert.equal((await outcomes.at(-1)).message, "secret");
    assert.deepEqual((await open("failed")).texts, ["Q", "half"]);
  });

  await t.test("a page whose tail has been silent reads once more before it gives up", async () => {
    // As in a frozen tab, the tail brings nothing while the answer is finished.
    const silentTails = async (url, init) => {
      if (url.endsWith("/tail"))
        await new Promise((_, reject) => init.signal.addEventListener("abort", reject));
      await stored;
      return fetch(url, init);
    };
    let stored;
    const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: silentTails });
    const routeAndNote = (...request) =>
      route(...request).finally(() => (stored = outcomes.at(-1)));
    answers.push(say("all ", "of it"));
    const chat = await open("frozen", { client, stallMs: 100, fetch: routeAndNote });
    await chat.sendMessage({ text: "Q" });
    assert.deepEqual([chat.error, chat.texts], [undefined, ["Q", "all of it"]]);
  });

  await t.test("a chat goes on after a turn that could not be stored", async () => {
    answers.push(say("never"), say("A"));
    assert.match(
      await route("", {
        body: JSON.stringify({ id: "large", messages: [{ id: "x".repeat(9 << 20), parts: [] }] }),
      }).catch(String),
      /8 MiB/,
    );
    const chat = await open("large");
    await chat.sendMessage({ text: "Q" });
    assert.deepEqual(chat.texts, ["Q", "A"]);
  });

  await t.test("a chat has only numbers that the SDK can post again", async () => {
    const message = { id: "m", role: "user", parts: [], metadata: { order: 2n ** 60n } };
    await producer.append("chats/numbers", { message });
    const chat = await open("numbers");
    answers.push([{ type: "start", messageMetadata: { cost: NaN } }]);
    await chat.sendMessage({ text: "Q" });
    const metadata = chat.messages.map((it) => it.metadata);
    assert.deepEqual(metadata, [{ order: 2 ** 60 }, undefined, { cost: null }]);
  });

  await t.test("a page does not wait for ever for a model that is stuck", async () => {
    answers.push(say("half", () => new Promise(() => {})));
    const chat = await open("abandoned", { stallMs: 500 });
    await chat.sendMessage({ text: "Q" });
    assert.equal(chat.error.message, "The answer's writer has stopped.");
    await chat.transport.stop("abandoned");
    await outcomes.at(-1);
  });

  await t.test("a page tells a writer that has died from a model that is silent", async () => {
    let isDead = false;
    const mortal = (url, init) => (isDead ? Promise.reject(new TypeError()) : fetch(url, init));
    const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: mortal });
    let goOn;
    const rest = new Promise((resolve) => (goOn = resolve));
    const dyingRoute = async (_, { body }) => {
      const { response, stored } = await storeAnswer({
        producer: client.producer({ create: true }),
        stream: "chats/died",
        message: JSON.parse(body).messages.at(-1),
        answer: () => say("half", () => rest),
      });
      outcomes.push(stored.catch((error) => error));
      return response;
    };
    answers.push(say("half", () => rest));
    const [died, alive] = [await open("died", { fetch: dyingRoute }), await open("thinking")];
    const [failed, finished] = [died, alive].map((it) => it.sendMessage({ text: "Q" }));
    await until(() => died.texts[1] === "half" && alive.texts[1] === "half");
    await sleep(3000);
    isDead = true;
    await failed;
    assert.equal(died.error.message, "The answer's writer has stopped.");
    isDead = false;
    goOn(" and the rest");
    await finished;
    assert.deepEqual([alive.error, alive.texts], [undefined, ["Q", "half and the rest"]]);
  });

  const never = () => new Promise(() => {});
  const json = (value) => JSON.parse(JSON.stringify(value));
  const userMessage = (id) => ({ id, role: "user", parts: [{ type: "text", text: id }] });

  await t.test("a chat keeps two records of a turn, and its tokens expire", async () => {
    answers.push(say(...range(100).map(String)));
    const chat = await open("compact");
    await chat.sendMessage({ text: "Q" });
    const stored = await values(admin.read("chats/compact"));
    assert.deepEqual(
      stored.map((it) => it.message ?? it.answer),
      json(chat.messages),
    );
    const [tokens] = await tokenStreams("compact");
    assert.equal((await admin.info(tokens)).ttlSeconds, 3600);
  });

  await t.test("a stop from any page aborts the model, and all end at the same word", async () => {
    const talks = async function* () {
      yield* say(...range(1e5).map((number) => () => sleep(5, `${number} `)));
    };
    for (const [id, model] of Object.entries({
      talking: talks,
      silent: () => say("half", never),
    })) {
      let signal;
      answers.push((given) => ((signal = given), model()));
      const chat = await open(id);
      chat.sendAutomaticallyWhen = () => assert.fail("a stopped answer must not go on by itself");
      const sent = chat.sendMessage({ text: "Q" });
      await until(() => chat.texts[1]);
      const other = await open(id);
      const resumed = other.resumeStream();
      await (await open(id)).transport.stop(id);
      await Promise.all([sent, resumed]);
      assert.deepEqual([await outcomes.at(-1), signal.reason.name], [undefined, "AbortError"]);
      for (const each of [chat, other, await open(id)]) {
        assert.deepEqual([each.status, each.texts], ["ready", chat.texts]);
      }
    }
  });

  await t.test("a stop ends the answer that is being asked for, and not the next", async () => {
    let isCancelled = false;
    answers.push(new ReadableStream({ cancel: () => void (isCancelled = true) }), say("b"));
    const slowRoute = (...request) => sleep(200).then(() => route(...request));
    const chat = await open("hasty", { fetch: slowRoute });
    const sent = chat.sendMessage({ text: "A" });
    await until(() => chat.status === "submitted");
    const stopped = chat.transport.stop("hasty");
    await chat.stop();
    await chat.sendMessage({ text: "B" });
    await Promise.all([sent, stopped, outcomes.at(-2)]);
    assert.deepEqual([isCancelled, (await open("hasty")).texts], [true, ["A", "B", "b"]]);
  });

  await t.test("a stop closes nothing but the chat's token streams", async () => {
    for (const turns of [
      ["../../other"],
      "a".repeat(24),
      Array(17).fill("a".repeat(24)),
      undefined,
    ]) {
      await assert.rejects(stopAnswer({ client: admin, stream: "chats/any", turns }), {
        code: "invalid",
      });
    }
  });

  await t.test("deleting a chat aborts its model and deletes the answer's tokens", async () => {
    let signal;
    answers.push((given) => ((signal = given), say("secret", never)));
    const chat = await open("deleted");
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1]);
    await admin.delete("chats/deleted");
    await sent;
    const codes = [chat.error.code, (await outcomes.at(-1)).code];
    assert.deepEqual(
      [codes, signal.aborted, await tokenStreams("deleted")],
      [["not_found", "not_found"], true, []],
    );
  });

  await t.test("a page whose tokens have expired takes the rest from the chat", async () => {
    const script = [
      { type: "start-step" },
      { type: "reasoning-start", id: "r" },
      { type: "reasoning-delta", id: "r", delta: "hm" },
      { type: "reasoning-end", id: "r" },
      { type: "data-plan", id: "p", data: 1 },
      callOfTool("t"),
      { type: "start-step" },
      { type: "text-start", id: "a" },
      { type: "text-delta", id: "a", delta: "one " },
      { type: "data-plan", id: "p", data: 2 },
      { type: "tool-output-available", toolCallId: "t", output: "Oslo" },
      { type: "text-delta", id: "a", delta: "two" },
      { type: "text-end", id: "a" },
      { type: "finish", messageMetadata: { cost: 1 } },
    ];
    const frozenAt = async (count) => {
      const id = `expired-${count}`;
      let isFrozen = false;
      let hasExpired = false;
      async function* answer() {
        yield* script.slice(0, count);
        await until(() => isFrozen);
        yield* script.slice(count);
      }
      // The page's first read gets the chunks so far, and its tail is answered only after the expiry.
      const frozen = async (url, init) => {
        if (url.endsWith("/tail")) await until(() => (isFrozen = true) && hasExpired);
        return fetch(url, init);
      };
      let stored;
      const ownRoute = async (_, { body }) => {
        const turn = { stream: `chats/${id}`, message: JSON.parse(body).messages[0], answer };
        const begun = await storeAnswer({ producer, ...turn });
        stored = begun.stored;
        return begun.response;
      };
      const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: frozen });
      const chat = await open(id, { client, fetch: ownRoute });
      const sent = chat.sendMessage({ text: "Q" });
      await until(() => stored && [stored]).then(Promise.all.bind(Promise));
      await admin.delete((await tokenStreams(id))[0]);
      hasExpired = true;
      await sent;
      const gist = ({ messages: [, { id, metadata, parts }] }) =>
        json([id, metadata, parts.map(({ rawInput, ...part }) => part)]);
      assert.deepEqual([chat.error, gist(chat)], [undefined, gist(await open(id))]);
    };
    await Promise.all(range(script.length).map(frozenAt));
  });

  await t.test(
    "what a dead writer has said outlasts its tokens once the chat goes on",
    async () => {
      const tokens = "d".repeat(24);
      await producer.append("chats/orphan", { message: userMessage("Q"), tokens });
      const chunks = [
        { type: "start", messageId: "a" },
        { type: "text-start", id: "0" },
        { type: "text-delta", id: "0", delta: "half" },
      ];
      await producer.appendAll(
        `chats/orphan/tokens/${tokens}`,
        chunks.map((chunk) => ({ chunk })),
      );
      const chat = await open("orphan");
      await Promise.all([chat.resumeStream(), chat.transport.stop("orphan")]);
      answers.push(say("b"));
      await chat.sendMessage({ text: "B" });
      await admin.delete(`chats/orphan/tokens/${tokens}`);
      assert.deepEqual((await open("orphan")).texts, ["Q", "half", "B", "b"]);
    },
  );

  await t.test("a chat does not expire during an answer that outlasts its TTL", async () => {
    const answer = () => say("a", () => sleep(6500, "b"));
    const brief = routeClient().producer({ create: true, ttlSeconds: 5 });
    const turn = { producer: brief, stream: "chats/brief", message: userMessage("Q"), answer };
    await (
      await storeAnswer(turn)
    ).stored;
    assert.deepEqual(
      [(await open("brief")).texts, (await admin.info("chats/brief")).next],
      [["Q", "ab"], 2],
    );
  });

  const largeResult = [
    { type: "start", messageId: "large" },
    { type: "tool-input-available", toolCallId: "t", toolName: "search", input: {} },
    { type: "tool-output-available", toolCallId: "t", output: "x".repeat(4_500_000) },
  ];

  await t.test("a stopped answer is stored once, and the chat goes on", async () => {
    answers.push(
      (async function* () {
        yield* largeResult;
        await new Promise(() => {});
      })(),
      say("b"),
    );
    const chat = await open("stopped-large");
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.messages[1]?.parts[0]?.output);
    await Promise.all([chat.transport.stop("stopped-large"), sent, outcomes.at(-1)]);
    await chat.sendMessage({ text: "B" });
    assert.deepEqual(
      [chat.error, (await open("stopped-large")).texts],
      [undefined, ["Q", "", "B", "b"]],
    );
    assert.ok(!JSON.stringify(await values(admin.read("chats/stopped-large"))).includes("rescue"));
  });

  await t.test(
    "a dead route's answer is kept, though it is too large to go with the message",
    async () => {
      const tokens = "0".repeat(24);
      await producer.append("chats/orphan-large", { message: userMessage("Q"), tokens });
      await producer.appendAll(
        `chats/orphan-large/tokens/${tokens}`,
        largeResult.map((chunk) => ({ chunk })),
      );
      const chat = await open("orphan-large");
      await Promise.all([chat.resumeStream(), chat.transport.stop("orphan-large")]);
      answers.push(say("b"));
      await chat.sendMessage({ text: "B" });
      await admin.delete(`chats/orphan-large/tokens/${tokens}`);
      const { messages, texts } = await open("orphan-large");
      assert.deepEqual(
        [chat.error, texts, messages[1].parts[0].output?.length],
        [undefined, ["Q", "", "B", "b"], 4_500_000],
      );
    },
  );

  await t.test("a page's first answer can be regenerated", async () => {
    answers.push(say("a"), say("b"), say("c"), say("again"));
    const chat = await open("top");
    for (const text of "ABC") await chat.sendMessage({ text });
    const { transport } = await open("top");
    const paged = new Chat({
      id: "top",
      transport,
      messages: (await transport.loadPage("top", { size: 3 })).messages,
    });
    await paged.regenerate({ messageId: chat.messages[3].id });
    assert.deepEqual(
      [paged.error, (await open("top")).texts],
      [undefined, ["A", "a", "B", "again"]],
    );
  });

  await t.test("an answer that is too large for one record is kept whole", async () => {
    const words = range(9).map((number) => `${number}`.repeat(1 << 20));
    const turn = { stream: "chats/huge", message: userMessage("Q"), answer: () => say(...words) };
    await (
      await storeAnswer({ producer, ...turn })
    ).stored;
    await admin.delete((await tokenStreams("huge"))[0]);
    assert.ok((await open("huge")).texts[1] === words.join(""));
  });

  /** A chat's messages, loaded `size` at a time. */
  async function pageThrough(id, size) {
    let page = await new FreshetChatTransport({ client: admin }).loadPage(id, { size });
    const messages = page.messages;
    while (page.older) {
      // A page goes back to a user's message.
      assert.equal(page.messages.length, size + (size % 2));
      assert.equal(page.messages[0].role, "user");
      page = await page.older();
      messages.unshift(...page.messages);
    }
    return messages;
  }

  await t.test("the newest messages take one short read, however long the chat", async () => {
    const turns = range(2000).flatMap((number) => [
      { message: userMessage(`q${number}`), tokens: "0" },
      { turn: 2 * number, done: true, answer: { id: `a${number}`, role: "assistant", parts: [] } },
    ]);
    await producer.appendAll("chats/long", turns);
    const counts = [];
    const counting = async (url, init) => {
      const response = await fetch(url, init);
      if (url.endsWith("/batch"))
        counts.push((await response.clone().json())[0].read?.records.length);
      return response;
    };
    const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: counting });
    const { messages } = await new FreshetChatTransport({ client }).loadPage("long");
    assert.deepEqual(
      [messages.length, messages[0].id, counts.filter(Boolean)],
      [20, "q1990", [24]],
    );
    assert.equal((await pageThrough("long", 1500)).length, 4000);
  });

  await t.test("pages leave out what an edit far back has dropped", async () => {
    const chat = await open("edited");
    const ask = (text, messageId) => (
      answers.push(say(text.toLowerCase())),
      chat.sendMessage({ text, messageId })
    );
    for (const text of "ABCDEFG") await ask(text);
    await ask("X", chat.messages[2].id);
    await ask("Y");
    assert.deepEqual(chat.texts, [..."AaXxYy"]);
    assert.deepEqual(await pageThrough("edited", 3), json(chat.messages));
  });

  await t.test("a chat that an earlier release has stored loads, pages and goes on", async () => {
    const records = [];
    for (const id of [..."ABCDEFGHB"]) {
      const turn = records.push({ message: userMessage(id) }) - 1;
      for await (const chunk of say(id.toLowerCase(), `${turn}`)) records.push({ turn, chunk });
      records.push({ turn, done: true });
    }
    await producer.appendAll("chats/released", records.slice(0, -4));
    const chat = await open("released");
    const resumed = chat.resumeStream();
    await producer.appendAll("chats/released", records.slice(-4));
    await resumed;
    answers.push(say("z"));
    await chat.sendMessage({ text: "Z" });
    const texts = ["A", "a0", "B", "b64", "Z", "z"];
    const paged = (await pageThrough("released", 1)).map(({ parts }) => parts[0].text);
    assert.deepEqual([chat.texts, paged], [texts, texts]);
  });

  await t.test("every chat of these tests has the same messages in pages of any size", async () => {
    const ids = [];
    for await (const { name } of admin.list("chats/")) ids.push(name.slice("chats/".length));
    const compare = async (id) => {
      const { messages } = await open(id);
      for (const size of [1, 2, 3]) assert.deepEqual(await pageThrough(id, size), messages, id);
    };
    await Promise.all(ids.filter((it) => !/\/|long|huge/.test(it)).map(compare));
  });

  await t.test("twenty chats of a page share one tail", async () => {
    const tails = new Set();
    let most = 0;
    const counting = (url, init) => {
      if (url.endsWith("/tail")) most = Math.max(most, tails.add(init).size);
      init.signal.addEventListener("abort", () => tails.delete(init));
      return fetch(url, init);
    };
    const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: counting });
    const chats = await Promise.all(range(20).map((number) => open(`many-${number}`, { client })));
    const rest = () => until(() => most && chats.every(({ texts }) => texts[1]) && "b");
    answers.push(...chats.map(() => say("a", rest)));
    await Promise.all(chats.map((chat) => chat.sendMessage({ text: "Q" })));
    assert.deepEqual([most, new Set(chats.map(({ texts }) => texts[1]))], [1, new Set(["ab"])]);
  });

  await t.test("stops agree with reloads through lost responses and a node's kill", async () => {
    const lossy = async (url, init) => {
      const response = await fetch(url, init);
      if (url.endsWith("/batch") && Math.random() < 0.1) throw new TypeError("lost");
      return response;
    };
    const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: lossy });
    const stopOne = async (number) => {
      const id = `lossy-${number}`;
      let stored;
      const lossyRoute = async (_, { body }) => {
        const { messages, turns } = JSON.parse(body);
        const stream = `chats/${id}`;
        if (turns) return new Response(await stopAnswer({ client, stream, turns }));
        const answer = () => say(...range(1e4).map((word) => () => sleep(100, `${word} `)));
        const producer = client.producer({ create: true });
        const begun = await storeAnswer({ producer, stream, message: messages[0], answer });
        stored = begun.stored;
        return begun.response;
      };
      const chat = await open(id, { client, fetch: lossyRoute });
      const sent = chat.sendMessage({ text: "Q" });
      await until(() => chat.texts[1]?.length > 2 * number);
      if (number === 5) cluster.kill(cluster.urls[0]);
      await Promise.all([chat.transport.stop(id), sent, stored]);
      assert.deepEqual([chat.error, chat.texts], [undefined, (await open(id)).texts]);
    };
    await Promise.all(range(12).map(stopOne));
  });
});
