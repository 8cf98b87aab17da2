// Once a turn has ended, by any path, its pages and the stored history agree, and no tool has run unrecorded or twice.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { generateId } from "ai";
import { FreshetError } from "freshet-client";
import { FreshetChatTransport, storeAnswer } from "freshet-client/ai";

import { range, startCluster, until, values } from "../../../testing/clients/rig.js";
import { App, call, callsIn, decide, gist, words } from "./chat-rig.js";

const OUTDATED = /Load the chat again/;
const never = () => new Promise(() => {});

/** A page that shows the requests for approval of `ids`. */
async function askToPay(app, ids = ["pay"], options = {}) {
  app.script.unshift(ids.map((id) => call("pay", id)));
  const chat = await app.open(options);
  await chat.sendMessage({ text: "Q" });
  return chat;
}

/** Has the model say `first`, and the rest once the returned function is called. */
function sayInTwoParts(app, first, rest = words("after")) {
  let goOn;
  const mayGoOn = new Promise((resolve) => (goOn = resolve));
  async function* parts() {
    yield* first;
    await mayGoOn;
    yield* rest;
  }
  app.script.push(parts());
  return goOn;
}

/** Gives the route a client whose requests first wait for `hold(body)`. */
function holdRoutesRequests(app, hold) {
  const held = async (url, init) => {
    await hold(await new Response(init.body).text());
    return fetch(url, init);
  };
  app.routeClient = app.connect({ fetch: held });
}

async function assertAgree(app, pages, expected) {
  assert.deepEqual(gist(await app.history()), expected);
  assert.deepEqual(gist(await app.historyInPages()), expected);
  for (const { messages } of pages) assert.deepEqual(gist(messages), expected);
}

const CASES = {
  async "a page that is behind can neither deny nor repeat a call that has run"(app) {
    const chat = await askToPay(app);
    const behind = [await app.open(), await app.open()];
    await decide(chat, "pay", true);
    await chat.sendMessage();
    for (const [place, page] of behind.entries()) {
      await decide(page, "pay", place > 0);
      await page.sendMessage();
      await assertAgree(app, [chat], ["Q", "[pay output-available]ok"]);
      assert.match(page.error.message, OUTDATED);
    }
    assert.deepEqual(app.payments, ["pay"]);
  },

  async "of two pages that approve at once, one runs the tool"(app) {
    await askToPay(app);
    let posts = 0;
    const together = async (...request) => (
      posts++,
      await until(() => posts > 1),
      app.route(...request)
    );
    const pages = [await app.open({ fetch: together }), await app.open({ fetch: together })];
    await Promise.all(
      pages.map((page) => decide(page, "pay", true).then(() => page.sendMessage())),
    );
    assert.deepEqual(app.payments, ["pay"]);
    const winners = pages.filter(({ error }) => !OUTDATED.test(error));
    assert.equal(winners.length, 1);
    await assertAgree(app, winners, ["Q", "[pay output-available]ok"]);
  },

  async "an approval that another page's question overtakes still runs, once"(app) {
    const other = await askToPay(app);
    let asked;
    const late = async (...request) => (
      await (asked ??= other.sendMessage({ text: "B" })),
      app.route(...request)
    );
    const chat = await app.open({ fetch: late });
    await decide(chat, "pay", true);
    await chat.sendMessage();
    assert.deepEqual([chat.error, app.payments], [undefined, ["pay"]]);
    await assertAgree(app, [], ["Q", "[pay output-available]ok", "B", "ok"]);
  },

  async "a page that continues an earlier answer runs no call of the last"(app) {
    await askToPay(app, ["a"]);
    const chat = await askToPay(app, ["b"]);
    const behind = await app.open();
    await decide(chat, "b", false);
    await chat.sendMessage();
    await decide(behind, "b", true);
    await decide(behind, "a", false);
    await behind.sendMessage();
    assert.deepEqual([app.outcomes.length, app.payments], [4, []]);
  },

  async "a continued answer is kept whole, though its route names messages itself"(app) {
    app.toChunks = (result) => result.toUIMessageStream({ generateMessageId: generateId });
    const chat = await askToPay(app);
    await decide(chat, "pay", true);
    await chat.sendMessage();
    await assertAgree(app, [chat], ["Q", "[pay output-available]ok"]);
  },

  async "the route is told of a chunk that fits no part of its answer"(app) {
    app.toChunks = () => [{ type: "tool-output-available", toolCallId: "none", output: 1 }];
    await (await app.open()).sendMessage({ text: "Q" });
    assert.match(`${await app.outcomes[0]}`, /No tool invocation/);
  },

  async "no tool runs on an approval that could not be stored"(app, cluster) {
    const chat = await askToPay(app);
    app.routeClient = app.connect({ token: cluster.token({ write: [] }) });
    await decide(chat, "pay", true);
    await chat.sendMessage();
    assert.deepEqual([chat.error.code, app.payments], ["forbidden", []]);
    app.routeClient = app.client;
    await chat.sendMessage();
    assert.deepEqual([chat.error, app.payments], [undefined, ["pay"]]);
  },

  async "an approved tool that was stopped is not run again"(app) {
    app.tools.pay.execute = () => (app.payments.push("pay"), app.payments.length > 1 || never());
    const chat = await askToPay(app);
    await decide(chat, "pay", true);
    const sent = chat.sendMessage();
    await until(() => app.payments.length > 0);
    await Promise.all([chat.transport.stop(app.id), sent]);
    await chat.sendMessage();
    assert.deepEqual(app.payments, ["pay"]);
    await chat.sendMessage({ text: "B" });
    await assertAgree(app, [chat], ["Q", "[pay approval-responded]", "B", "ok"]);
  },

  async "a reload in a continued answer takes no decision from the chat or the model"(app) {
    const goOn = sayInTwoParts(app, words("then"), [call("pay", "c")]);
    const chat = await askToPay(app, ["a", "b"]);
    await decide(chat, "a", true);
    await decide(chat, "b", false, "wrong account");
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "then");
    const reloaded = await app.open();
    goOn();
    await Promise.all([sent, reloaded.resumeStream()]);
    await decide(reloaded, "c", true);
    await reloaded.sendMessage();
    assert.deepEqual(
      callsIn(await app.history()).map(({ state, approval }) => `${state} ${approval?.approved}`),
      ["output-available true", "output-denied false", "output-available true"],
    );
    assert.match(app.prompts[2], /wrong account/);
  },

  async "a page that resumes does not run its tool again"(app) {
    const goOn = sayInTwoParts(app, [call("locate"), ...words("before ")]);
    const chat = await app.open();
    let runs = 0;
    chat.onToolCall = () => void runs++;
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before ");
    await Promise.all([chat.stop(), sent]);
    const resumed = chat.resumeStream();
    await until(() => chat.status === "streaming");
    goOn();
    await resumed;
    await chat.sendMessage({ text: "B" });
    assert.deepEqual([runs, callsIn(chat.messages)[0].providerExecuted], [1, undefined]);
    await assertAgree(app, [chat], ["Q", "[locate input-available]before after", "B", "ok"]);
  },

  async "a page that resumes while it still reads runs its tool once"(app) {
    const goOn = sayInTwoParts(app, words("before "), [call("locate")]);
    const chat = await app.open();
    let runs = 0;
    chat.onToolCall = () => void runs++;
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before ");
    const resumed = chat.resumeStream();
    goOn();
    await Promise.all([sent, resumed]);
    assert.equal(runs, 1);
  },

  async "the outcome that a route gives a call replaces the page's confirmation"(app) {
    app.script.push([call("locate")]);
    const chat = await app.open();
    await chat.sendMessage({ text: "Q" });
    await chat.addToolOutput({ tool: "locate", toolCallId: "locate", output: "confirmed" });
    app.toChunks = () => [
      { type: "tool-output-error", toolCallId: "locate", errorText: "declined" },
    ];
    await chat.sendMessage();
    delete app.toChunks;
    await chat.sendMessage({ text: "B" });
    await assertAgree(app, [chat], ["Q", "[locate output-error]", "B", "ok"]);
    assert.match(app.prompts.at(-1), /declined/);
  },

  async "a page that resumes keeps the result that it has yet to post"(app) {
    const goOn = sayInTwoParts(app, [call("locate")]);
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => callsIn(chat.messages).length > 0);
    await chat.addToolOutput({ tool: "locate", toolCallId: "locate", output: "Oslo" });
    await Promise.all([chat.stop(), sent]);
    goOn();
    await chat.resumeStream();
    assert.equal(callsIn(chat.messages)[0].output, "Oslo");
  },

  async "a page that resumes twice keeps a failure, and a decision, that it has yet to post"(app) {
    const first = [call("locate"), call("pay", "a"), call("pay", "b"), ...words("before ")];
    const goOn = sayInTwoParts(app, first);
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before ");
    await chat.addToolOutput({ toolCallId: "locate", state: "output-error", errorText: "no GPS" });
    await decide(chat, "b", false, "too dear");
    const before = gist(chat.messages);
    await Promise.all([chat.stop(), sent]);
    const resumed = chat.resumeStream();
    await until(() => chat.status === "streaming");
    goOn();
    await Promise.all([resumed, chat.resumeStream()]);
    assert.deepEqual(gist(chat.messages), ["Q", `${before[1]}after`]);
    await chat.sendMessage({ text: "B" });
    await assertAgree(app, [chat], ["Q", `${before[1]}after`, "B", "ok"]);
    assert.match(app.prompts[1], /no GPS.*too dear/);
  },

  async "a page's tool runs only in the tab that has asked"(app) {
    const goOn = sayInTwoParts(app, [call("locate", "early")], [call("locate", "late")]);
    const [chat, runs] = [await app.open(), []];
    chat.onToolCall = ({ toolCall }) => void runs.push(toolCall.toolCallId);
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => runs.length > 0);
    const other = await app.open();
    other.onToolCall = () => void runs.push("in the other tab");
    const resumed = other.resumeStream();
    goOn();
    await Promise.all([sent, resumed]);
    assert.deepEqual(runs, ["early", "late"]);
    await assertAgree(app, [chat, other], ["Q", "[early input-available][late input-available]"]);
  },

  async "a page that resumes a continuation runs no call of the turn before"(app) {
    app.script.push([call("locate")]);
    const chat = await app.open();
    let [runs, mayEnd] = [0, false];
    chat.onToolCall = () => void runs++;
    await chat.sendMessage({ text: "Q" });
    app.toChunks = async function* () {
      yield* words("then");
      await until(() => mayEnd);
    };
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "then");
    await Promise.all([chat.stop(), sent]);
    mayEnd = true;
    await chat.resumeStream();
    assert.deepEqual([runs, gist(chat.messages)], [1, ["Q", "[locate input-available]then"]]);
  },

  async "a resumed decision does not make the page continue that answer later"(app) {
    const goOn = sayInTwoParts(app, words("then"));
    const chat = await askToPay(app);
    await decide(chat, "pay", true);
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "then");
    const reloaded = await app.open();
    goOn();
    await Promise.all([sent, reloaded.resumeStream()]);
    app.script.push([call("locate")]);
    await reloaded.sendMessage({ text: "B" });
    await reloaded.addToolOutput({ tool: "locate", toolCallId: "locate", output: "Oslo" });
    await reloaded.sendMessage();
    const expected = ["Q", "[pay output-available]thenafter", "B", "[locate output-available]ok"];
    await assertAgree(app, [reloaded], expected);
  },

  async "a chat that has not been attached is told so when it resumes"(app) {
    const transport = new FreshetChatTransport({ client: app.client });
    await assert.rejects(transport.reconnectToStream({ chatId: app.id }), /transport.attach/);
  },

  async "a page that is behind can neither regenerate nor edit away later turns"(app) {
    const laptop = await app.open();
    await laptop.sendMessage({ text: "A" });
    const phones = [await app.open(), await app.openRendered()];
    await laptop.sendMessage({ text: "B" });
    for (const phone of phones) {
      await phone.regenerate();
      assert.match(`${phone.error}`, OUTDATED);
      await phone.sendMessage({ text: "X", messageId: phone.messages[0].id });
      assert.match(`${phone.error}`, OUTDATED);
    }
    await assertAgree(app, [laptop], ["A", "ok", "B", "ok"]);
    const rendered = await app.openRendered();
    await rendered.regenerate({ messageId: rendered.messages[1].id });
    await assertAgree(app, [rendered], ["A", "ok"]);
  },

  async "nor does it drop a continuation, not even with its next question"(app) {
    const [laptop, phone] = [await askToPay(app), await app.open()];
    await decide(laptop, "pay", true);
    await laptop.sendMessage();
    await phone.regenerate();
    assert.match(`${phone.error}`, OUTDATED);
    await phone.sendMessage({ text: "B" });
    await assertAgree(app, [], ["Q", "[pay output-available]ok", "B", "ok"]);
  },

  async "of two pages that edit at once, one is told to load the chat again"(app) {
    await (await app.open()).sendMessage({ text: "typo" });
    let posts = 0;
    const together = async (...request) => {
      posts++;
      await until(() => posts > 1);
      return app.route(...request);
    };
    const pages = [await app.open({ fetch: together }), await app.open({ fetch: together })];
    const messageId = pages[0].messages[0].id;
    await Promise.all(
      pages.map((page, place) => page.sendMessage({ text: `${place}`, messageId })),
    );
    const winners = pages.filter(({ error }) => !OUTDATED.test(error));
    assert.equal(winners.length, 1);
    await assertAgree(app, winners, [`${pages.indexOf(winners[0])}`, "ok"]);
  },

  async "a route that starts its model by itself is refused, and stores nothing"(app) {
    const message = { id: "q", role: "user", parts: [{ type: "text", text: "Q" }] };
    const turn = { producer: app.client.producer({ create: true }), stream: app.stream, message };
    for (const answer of [[], new ReadableStream(), undefined])
      await assert.rejects(storeAnswer({ ...turn, answer }), { code: "invalid" });
    assert.deepEqual(await app.history(), []);
  },

  async "a question that is larger than a record is stored by its own post"(app) {
    const chat = await app.open();
    const text = "x".repeat(9 << 20);
    await chat.sendMessage({ text, metadata: text });
    const [question, answer] = await app.history();
    assert.deepEqual([chat.error, gist([answer])], [undefined, ["ok"]]);
    assert.ok(question.parts[0].text === text && question.metadata === text);
  },

  async "a chat loads and goes on among the records of other programs"(app) {
    const goOn = sayInTwoParts(app, words("before "));
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1]);
    const message = { id: "m", role: "user", parts: [] };
    await app.client.append(app.stream, [
      { message, pieces: 1 },
      { turn: 1, piece: "no JSON" },
      ...[null, 5, "text", [], { message: null }, { message: "handed over" }],
      { message: { role: "assistant", content: "handed over" } },
      { message: { ...message, parts: [null] } },
      ...["follows", "drops", "requests"].map((mark) => ({ message, [mark]: 5 })),
      ...["amends", "rescues", "continues"].map((mark) => ({ message: { ...message, [mark]: 5 } })),
      ...["chunk", "rescue", "done"].map((key) => ({ turn: 0, [key]: null })),
      { turn: 0, done: true, answer: "42" },
    ]);
    const reloaded = await app.open();
    goOn();
    await Promise.all([sent, reloaded.resumeStream()]);
    await reloaded.sendMessage({ text: "B" });
    await assertAgree(app, [reloaded], ["Q", "before after", "B", "ok"]);
  },

  async "a route is refused a message that no page could load"(app) {
    const turn = {
      producer: app.client.producer({ create: true }),
      stream: app.stream,
      answer: [],
    };
    const message = { role: "user", content: "Q" };
    await assert.rejects(storeAnswer({ ...turn, message }), { code: "invalid" });
    await assert.rejects(app.client.page(app.stream), { code: "not_found" });
  },

  async "a page that a server has rendered gets an answer that has finished since"(app) {
    const goOn = sayInTwoParts(app, words("before"));
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before");
    const rendered = await app.openRendered();
    goOn();
    await Promise.all([sent, ...app.outcomes]);
    await rendered.resumeStream();
    assert.deepEqual(rendered.texts, chat.texts);
  },

  async "such a page that has the answer already keeps it, and runs and posts nothing"(app) {
    app.tools.search = { execute: () => "found" };
    app.script.push([call("search")]);
    await (await app.open()).sendMessage({ text: "Q" });
    const seen = [];
    const rendered = await app.openRendered({
      onToolCall: () => seen.push("call"),
      onFinish: () => seen.push("finish"),
      sendAutomaticallyWhen: () => void seen.push("asked to post"),
    });
    const before = gist(rendered.messages);
    await rendered.resumeStream();
    assert.deepEqual([gist(rendered.messages), seen], [before, []]);
  },

  async "a page that resumes shows a denied call as denied"(app) {
    const goOn = sayInTwoParts(app, words("then"));
    const chat = await askToPay(app);
    await decide(chat, "pay", false);
    const sent = chat.sendMessage();
    await until(() => chat.texts[1] === "then");
    const reloaded = await app.open();
    goOn();
    await Promise.all([sent, reloaded.resumeStream()]);
    assert.equal(callsIn(reloaded.messages)[0].state, "output-denied");
  },

  async "a question whose response was lost keeps its place before another tab's"(app) {
    let posts = 0;
    const losingFirst = async (...request) => {
      const response = await app.route(...request);
      return posts++ === 0 ? new Response("lost", { status: 502 }) : response;
    };
    const [chat, other] = [await app.open({ fetch: losingFirst }), await app.open()];
    const expected = [];
    for (const [place, page] of [chat, other, chat, other, other].entries()) {
      await page.sendMessage({ text: `Q${place}` });
      expected.push(`Q${place}`, "ok");
      await assertAgree(app, [], expected);
    }
  },

  async "an approval runs nothing once its chat is gone"(app) {
    const [chat, behind] = [await askToPay(app), await app.open()];
    await decide(chat, "pay", true);
    await chat.sendMessage();
    await Promise.all(app.outcomes);
    await app.client.delete(app.stream);
    await decide(behind, "pay", true);
    await behind.sendMessage();
    assert.deepEqual([await app.history(), app.payments], [[], ["pay"]]);
    assert.match(behind.error.message, /may have run already/);
  },

  async "nor does it once a denial has stored its answer again"(app) {
    const [chat, behind] = [await askToPay(app, ["one", "two"]), await app.open()];
    await decide(chat, "one", false);
    await decide(chat, "two", true);
    await chat.sendMessage();
    await Promise.all(app.outcomes);
    await app.client.delete(app.stream);
    for (const id of ["one", "two"]) {
      await decide(behind, id, id === "two");
      await behind.sendMessage();
      await Promise.all(app.outcomes);
    }
    assert.deepEqual(app.payments, ["two"]);
  },

  async "a question or an edit whose request has failed is stored with the next"(app) {
    const failing = (url, init) =>
      JSON.parse(init.body).fails ? new Response("down", { status: 502 }) : app.route(url, init);
    const fails = { body: { fails: true } };
    const chat = await app.open({ fetch: failing });
    await chat.sendMessage({ text: "A" });
    await chat.sendMessage({ text: "B" }, fails);
    await chat.sendMessage({ text: "C" });
    await assertAgree(app, [chat], ["A", "ok", "B", "C", "ok"]);
    await chat.sendMessage({ text: "X", messageId: chat.messages[2].id }, fails);
    await chat.sendMessage({ text: "D" });
    await assertAgree(app, [chat], ["A", "ok", "X", "D", "ok"]);
    await chat.regenerate(fails);
    await chat.sendMessage({ text: "E" });
    await assertAgree(app, [chat], ["A", "ok", "X", "D", "E", "ok"]);
  },

  async "a question whose response was lost is stored once, and its answer can be resumed"(app) {
    const lossy = async (url, init) => {
      const response = await app.route(url, init);
      await app.outcomes.at(-1);
      return JSON.parse(init.body).isLost ? new Response("lost", { status: 502 }) : response;
    };
    const chat = await app.open({ fetch: lossy });
    await chat.sendMessage({ text: "A" }, { body: { isLost: true } });
    await chat.resumeStream();
    await assertAgree(app, [chat], ["A", "ok"]);
    await chat.sendMessage({ text: "B" }, { body: { isLost: true } });
    await chat.sendMessage({ text: "C" });
    await assertAgree(app, [], ["A", "ok", "B", "ok", "C", "ok"]);
  },

  async "a chat goes on after a stop while a tool runs"(app) {
    app.tools.search = { execute: never };
    app.script.push([call("search")]);
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => callsIn(chat.messages).length > 0);
    await Promise.all([chat.transport.stop(app.id), sent, app.outcomes[0]]);
    const reloaded = await app.open();
    await reloaded.sendMessage({ text: "B" });
    await assertAgree(app, [reloaded], [...gist(chat.messages), "B", "ok"]);
    assert.match(app.prompts[1], /may have run/);
  },

  async "a stop that overtakes an answer's last words keeps none of them"(app) {
    let isHeld = false;
    let isStopped = false;
    holdRoutesRequests(
      app,
      (body) => body.includes('"delta":"unseen"') && until(() => ((isHeld = true), isStopped)),
    );
    const goOn = sayInTwoParts(app, words("seen"), words("unseen"));
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "seen");
    goOn();
    await until(() => isHeld);
    await Promise.all([chat.transport.stop(app.id), sent]);
    isStopped = true;
    await assertAgree(app, [chat], ["Q", "seen"]);
  },

  async "a page resumes its cut answer after that has finished"(app) {
    const goOn = sayInTwoParts(app, words("before "));
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1] === "before ");
    await Promise.all([chat.stop(), sent]);
    goOn();
    await app.outcomes[0];
    await chat.resumeStream();
    await assertAgree(app, [chat], ["Q", "before after"]);
  },

  async "a page resumes no answer whose question it lacks"(app) {
    const goOn = sayInTwoParts(app, words("before "));
    const [chat, behind] = [await app.open(), await app.open()];
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => chat.texts[1]);
    const resumed = await behind.transport.reconnectToStream({ chatId: app.id });
    goOn();
    await sent;
    assert.equal(resumed, null);
  },

  async "the route is told of a model's error, and the page of all that is kept"(app) {
    app.toChunks = (result) => result.toUIMessageStream({ onError: () => "Try later." });
    app.script.push([
      ...words("half"),
      { type: "error", error: new Error("529") },
      ...words(" more"),
    ]);
    const chat = await app.open();
    await chat.sendMessage({ text: "Q" });
    assert.deepEqual(
      [chat.error.message, (await app.outcomes[0])?.message],
      ["Try later.", "Try later."],
    );
    await assertAgree(app, [chat], ["Q", "half more"]);
  },

  async "a page fails at once if a chunk is refused"(app) {
    app.tools.render = { execute: () => "x".repeat(9 << 20) };
    app.script.push([call("render")]);
    const chat = await app.open({ stallMs: 60_000 });
    await chat.sendMessage({ text: "Q" });
    assert.deepEqual(
      [chat.error?.message, (await app.outcomes[0]).code],
      ["The answer could not be finished.", "invalid"],
    );
    await assertAgree(app, [chat], ["Q", "[render input-available]"]);
  },

  async "a stop ends an answer whose route has died after storing it"(app) {
    let isDead = false;
    let isOver = false;
    holdRoutesRequests(
      app,
      (body) => body.includes('{"done":true}') && until(() => ((isDead = true), isOver)),
    );
    const chat = await app.open();
    const sent = chat.sendMessage({ text: "Q" });
    await until(() => isDead);
    app.routeClient = app.client;
    await (await app.open()).transport.stop(app.id);
    await until(() => chat.status === "ready").finally(() => (isOver = true));
    await sent;
    await assertAgree(app, [chat], ["Q", "ok"]);
  },

  async "an answer with more results than a record holds takes an approval, and a question"(app) {
    app.tools.shoot = { execute: () => "x😀".repeat(200_000) };
    app.script.push([...range(9).map((number) => call("shoot", `${number}`)), call("pay")]);
    const chat = await app.open();
    await chat.sendMessage({ text: "Q" });
    await decide(chat, "pay", true);
    await chat.sendMessage();
    assert.deepEqual([chat.error, app.payments], [undefined, ["pay"]]);
    await chat.sendMessage({ text: "B" });
    assert.deepEqual(gist(await app.history()), [...gist(chat.messages).slice(0, 2), "B", "ok"]);
    const [{ message }] = await values(app.client.read(app.stream, { last: 2 }));
    assert.equal(message.amends, undefined);
  },

  async "a chat loads across numbers that a recovery has skipped"(app) {
    const chat = await app.open();
    await chat.sendMessage({ text: "A" });
    await app.client.append(app.stream, [{}]);
    // These reads are answered as after `cluster resume`, with the record 2 standing for the skipped numbers.
    const client = app.connect();
    let refusals = 0;
    client.page = async (stream, range) => {
      const page = await app.client.page(stream, range);
      const last = page.records.at(-1).seq;
      if (last < 2 || page.records[0].seq > 2) return page;
      if (last > 2)
        return { ...(await app.client.page(stream, { ...range, from: 3 })), more: true };
      refusals++;
      throw new FreshetError({ code: "lost", message: "lost", first: 2, next: 3 });
    };
    const reloaded = await app.open({ client });
    await reloaded.sendMessage({ text: "B" });
    assert.deepEqual([(await app.open({ client })).texts, refusals], [["A", "ok", "B", "ok"], 2]);
  },
};

test("a chat's pages and history agree", { timeout: 180_000, concurrency: 4 }, async (t) => {
  const cluster = await startCluster(t);
  await Promise.all(
    Object.entries(CASES).map(([name, run]) => t.test(name, () => run(new App(cluster), cluster))),
  );
});

test("a message of any size is stored by nodes that take only the smallest records", async (t) => {
  const app = new App(await startCluster(t, [], ["--threads=2", "--max-record-size=1KiB"]));
  const chat = await app.open();
  const [question, edit] = ["x".repeat(5000), `${"x".repeat(5000)}${'😀"\0'.repeat(2000)}`];
  await chat.sendMessage({ text: question });
  await assertAgree(app, [chat], [question, "ok"]);
  await chat.sendMessage({ text: edit, messageId: chat.messages[0].id });
  await assertAgree(app, [chat], [edit, "ok"]);
});

test("a message that is too large for a record fails no other turn", async (t) => {
  const { client, stream } = new App(
    await startCluster(t, ["--nodes=1"], ["--max-record-size=4KiB"]),
  );
  // A route appends each turn's records in this way.
  const store = (value) =>
    client.producer({ create: true }).append(stream, value, { sequence: { standsAlone: true } });
  const stored = ["x".repeat(10_000), "small"].map((it) => store(it).catch(({ code }) => code));
  assert.deepEqual(await Promise.all(stored), ["invalid", 0]);
});

test("an approval in an earlier answer runs its tool once", async (t) => {
  const app = new App(await startCluster(t, ["--nodes=1"]));
  app.script.push([call("pay")], words("later"), words("paid"));
  const chat = await app.open();
  for (const text of ["one", "two"]) await chat.sendMessage({ text });
  await decide(chat, "pay", true);
  await chat.sendMessage();
  assert.deepEqual([chat.error, app.payments], [undefined, ["pay"]]);
  for (const messages of [chat.messages, await app.history(), await app.historyInPages()])
    assert.deepEqual(gist(messages), ["one", "[pay output-available]paid", "two", "later"]);
});

test("the lowest AI SDK that the package allows is the one that is tested", () => {
  const { peerDependencies, devDependencies } = JSON.parse(
    readFileSync(new URL("../package.json", import.meta.url)),
  );
  assert.equal(peerDependencies.ai.split(" ")[0], `^${devDependencies.ai}`);
});
