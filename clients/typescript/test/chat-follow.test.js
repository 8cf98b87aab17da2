// A page that follows its chat, beside other devices.

import assert from "node:assert/strict";
import { test } from "node:test";

import { FreshetChatTransport } from "freshet-client/ai";

import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, Chat, gist, words } from "./chat-rig.js";

test("a page that follows its chat", { timeout: 120_000, concurrency: true }, async (t) => {
  const cluster = await startCluster(t, ["--nodes=1"]);

  /** Runs `check` with a laptop, and a function that opens a following phone. */
  const it = (name, check) =>
    t.test(name, async (t) => {
      const app = new App(cluster);
      async function openPhone({ size = 20, fetch = app.route, ...options } = {}) {
        const transport = new FreshetChatTransport({ client: app.connect(), fetch });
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
  ]);
});
