// A page that follows its chat, beside other devices.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  lastAssistantMessageIsCompleteWithApprovalResponses,
  lastAssistantMessageIsCompleteWithToolCalls,
} from "ai";
import { FreshetChatTransport } from "freshet-client/ai";

import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, Chat, decide, gate, gist, held, Link, words } from "./chat-rig.js";

test("a page that follows its chat", { timeout: 120_000, concurrency: true }, async (t) => {
  const cluster = await startCluster(t, ["--nodes=1"]);

  /** Runs `check` with a laptop, and a function that opens a following phone. */
  const it = (name, check) =>
    t.test(name, async (t) => {
      const app = new App(cluster);
      async function openPhone({
        size = 20,
        fetch = app.route,
        client = app.connect(),
        ...options
      } = {}) {
        const transport = new FreshetChatTransport({ client, fetch });
        const page = await transport.loadPage(app.id, { size });
        const chat = new Chat({ id: app.id, transport, messages: page.messages, ...options });
        t.after(transport.follow(chat, { onError: assert.ifError }));
        return Object.assign(chat, { older: page.older });
      }
      await check({ app, laptop: await app.open(), openPhone });
    });
  const shows = (chat, ...texts) =>
    until(() => chat.status === "ready" && `${gist(chat.messages)}` === `${texts}`);

  await Promise.all([
    it("shows another device's first turn, and its next answer as that is written", async (rig) => {
      const phone = await rig.openPhone();
      await rig.laptop.sendMessage({ text: "one" });
      await shows(phone, "one", "ok");

      let goOn;
      const goesOn = new Promise((resolve) => (goOn = resolve));
      rig.app.script.push(
        (async function* () {
          const [start, first, ...rest] = words("a", "b");
          yield* [start, first];
          await goesOn;
          yield* rest;
        })(),
      );
      const asked = rig.laptop.sendMessage({ text: "two" });
      await until(() => phone.status === "streaming" && phone.texts.at(-1) === "a");
      goOn();
      await asked;
      await shows(phone, "one", "ok", "two", "ab");
    }),

    it("shows an edit, and may then regenerate what it has not asked for", async (rig) => {
      for (const text of ["one", "two"]) await rig.laptop.sendMessage({ text });
      const phone = await rig.openPhone();
      await rig.laptop.sendMessage({ text: "uno", messageId: rig.laptop.messages[0].id });
      await shows(phone, "uno", "ok");
      rig.app.script.push(words("again"));
      await phone.regenerate();
      assert.deepEqual([phone.error, gist(await rig.app.history())], [undefined, ["uno", "again"]]);
    }),

    it("agrees with another page that asks at the same time", async (rig) => {
      await rig.laptop.sendMessage({ text: "first" });
      const phones = [await rig.openPhone(), await rig.openPhone()];
      for (const round of [1, 2, 3]) {
        await Promise.all(phones.map((it, place) => it.sendMessage({ text: `${round}.${place}` })));
        const stored = gist(await rig.app.history());
        assert.equal(stored.length, 2 + 4 * round);
        for (const phone of phones) await shows(phone, ...stored);
      }
    }),

    it("keeps its place in a long chat, and pages back from there", async (rig) => {
      for (const text of ["one", "two", "three"]) await rig.laptop.sendMessage({ text });
      const phone = await rig.openPhone({ size: 2 });
      await rig.laptop.sendMessage({ text: "four" });
      await shows(phone, "three", "ok", "four", "ok");
      assert.deepEqual(gist((await phone.older()).messages), ["two", "ok"]);
    }),

    it("has no older page left once an edit before its first message has brought all", async (rig) => {
      for (const text of ["one", "two", "three"]) await rig.laptop.sendMessage({ text });
      const phone = await rig.openPhone({ size: 2 });
      await rig.laptop.sendMessage({ text: "dos", messageId: rig.laptop.messages[2].id });
      await shows(phone, "one", "ok", "dos", "ok");
      assert.deepEqual(await phone.older(), { messages: [] });
    }),

    it("runs no tool for another device, and keeps a result that it has yet to post", async (rig) => {
      const called = [];
      await rig.laptop.sendMessage({ text: "first" });
      const phone = await rig.openPhone({ onToolCall: (it) => void called.push(it) });
      rig.app.script.push([call("locate")]);
      await rig.laptop.sendMessage({ text: "where" });
      await shows(phone, "first", "ok", "where", "[locate input-available]");
      await phone.addToolOutput({ tool: "locate", toolCallId: "locate", output: "here" });
      await rig.laptop.sendMessage({ text: "next" });
      await shows(phone, "first", "ok", "where", "[locate output-available]", "next", "ok");
      assert.deepEqual(called, []);
    }),

    it("keeps a question that it has failed to post, and catches up once that is stored", async (rig) => {
      await rig.laptop.sendMessage({ text: "first" });
      let isOffline = true;
      const fetch = (...args) =>
        isOffline ? Promise.reject(new Error("offline")) : rig.app.route(...args);
      const phone = await rig.openPhone({ fetch });
      await phone.sendMessage({ text: "unsent" });
      const witness = await rig.openPhone();
      await rig.laptop.sendMessage({ text: "other" });
      await shows(witness, "first", "ok", "other", "ok");
      isOffline = false;
      await phone.sendMessage({ text: "sent" });
      await shows(phone, "first", "ok", "other", "ok", "unsent", "sent", "ok");
    }),

    it("shows a question that has come before its own first one", async (rig) => {
      const phone = await rig.openPhone();
      const [route, first] = [rig.app.route, gate()];
      phone.transport.fetch = (...request) => first.then(() => route(...request));
      const sent = phone.sendMessage({ text: "two" });
      await rig.laptop.sendMessage({ text: "one" });
      first.open();
      await sent;
      await shows(phone, "one", "ok", "two", "ok");
    }),

    it("shows an answer that begins only after a later turn", async ({
      app,
      laptop,
      openPhone,
    }) => {
      const searched = gate();
      app.script.push(held(searched));
      const { toChunks } = app;
      app.toChunks = (result) => searched.then(() => toChunks(result));
      const asked = laptop.sendMessage({ text: "slow" });
      await until(() => app.prompts.length === 1);
      app.toChunks = toChunks;
      await (await app.open()).sendMessage({ text: "quick" });
      const phone = await openPhone();
      await shows(phone, "slow", "quick", "ok");
      searched.open();
      await asked;
      await shows(phone, "slow", "held", "quick", "ok");
    }),

    it("shows what it has missed offline, though it has asked since", async (rig) => {
      await rig.laptop.sendMessage({ text: "first" });
      const link = new Link();
      const client = rig.app.connect({ fetch: link.fetch, patienceMs: 0 });
      const phone = await rig.openPhone({ client });
      link.cut();
      await rig.laptop.sendMessage({ text: "meanwhile" });
      await until(() => link.refusals > 0);
      link.mend();
      await phone.sendMessage({ text: "back" });
      await shows(phone, "first", "ok", "meanwhile", "ok", "back", "ok");
    }),

    it("pages back to an answer as that is now", async ({ app, laptop, openPhone }) => {
      app.script.push([call("pay")]);
      for (const text of ["one", "two"]) await laptop.sendMessage({ text });
      const phone = await openPhone({ size: 2 });
      const paid = gate();
      app.script.push(held(paid));
      await decide(laptop, "pay", true);
      const continued = laptop.sendMessage();
      await until(() => app.payments.length > 0);
      const late = await openPhone({ size: 2 });
      const resumed = late.resumeStream();
      paid.open();
      await Promise.all([continued, resumed]);
      assert.deepEqual(gist(late.messages), ["two", "ok"]);
      await laptop.sendMessage({ text: "three" });
      await shows(phone, "two", "ok", "three", "ok");
      assert.deepEqual(gist((await phone.older()).messages), ["one", "[pay output-available]held"]);
    }),

    it("drops nothing that has come after its click, though it has left the post", async (rig) => {
      await rig.laptop.sendMessage({ text: "first" });
      const [posted, started] = [gate(), gate()];
      const fetch = (...request) => (posted.open(), started.then(() => rig.app.route(...request)));
      const [phone, witness] = [await rig.openPhone({ fetch }), await rig.openPhone()];
      void phone.regenerate();
      await posted;
      await phone.stop();
      await rig.laptop.sendMessage({ text: "important" });
      await shows(witness, "first", "ok", "important", "ok");
      // Whatever the page is given now, its user has not seen that at the click.
      phone.messages = await phone.transport.loadMessages(phone.id);
      started.open();
      await phone.resumeStream();
      assert.deepEqual(gist(await rig.app.history()), ["first", "ok", "important", "ok"]);
      await shows(phone, "first", "ok", "important", "ok");
    }),

    it("is opened again in mid-answer, and then with messages from a cache", async ({
      app,
      openPhone,
    }) => {
      const first = await openPhone();
      const { transport } = first;
      const said = gate();
      app.script.push(held(said));
      const asked = first.sendMessage({ text: "one" });
      await until(() => app.prompts.length === 1);
      const second = new Chat({
        id: app.id,
        transport,
        messages: await transport.loadMessages(app.id),
      });
      const resumed = second.resumeStream();
      await until(() => second.status !== "ready");
      said.open();
      await Promise.all([asked, resumed]);
      await shows(second, "one", "held");

      const cached = structuredClone(second.messages);
      await second.sendMessage({ text: "two" });
      const third = new Chat({ id: app.id, transport, messages: cached });
      await third.regenerate();
      assert.match(`${third.error}`, /Load the chat again/);
      const stopFollowing = transport.follow(third, { onError: assert.ifError });
      await until(() => `${third.texts}` === "one,held,two,ok").finally(stopFollowing);
    }),

    it("posts the next step of another device's answer only after its own user's decision", async (rig) => {
      await rig.laptop.sendMessage({ text: "first" });
      let posts = 0;
      const phone = await rig.openPhone({
        fetch: (...request) => (posts++, rig.app.route(...request)),
        sendAutomaticallyWhen: (it) =>
          lastAssistantMessageIsCompleteWithToolCalls(it) ||
          lastAssistantMessageIsCompleteWithApprovalResponses(it),
      });
      rig.app.tools.weather = { execute: () => "rain" };
      for (const [tool, state] of [
        ["weather", "output-available"],
        ["pay", "approval-requested"],
      ]) {
        const watched = gate();
        rig.app.script.push(held(watched, call(tool)));
        const asked = rig.laptop.sendMessage({ text: tool });
        await until(() => phone.status !== "ready");
        watched.open();
        await asked;
        await until(() => phone.status === "ready" && gist(phone.messages).at(-1).includes(state));
        assert.equal(posts, 0);
      }
      await decide(phone, "pay", true);
      await until(() => gist(phone.messages).at(-1) === "held[pay output-available]ok");
    }),
  ]);
});
