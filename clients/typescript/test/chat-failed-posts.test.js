// A request that fails or comes late drops no turn from the history, and what an edit has dropped stays away.

import assert from "node:assert/strict";
import { test } from "node:test";

import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, gist, words } from "./chat-rig.js";

const [UNSENT, UNANSWERED, LATE, TWICE] = ["unsent", "unanswered", "late", "twice"].map(
  (fault) => ({
    body: { fault },
  }),
);

/** A page whose requests fail as their options say. Its `late` ones reach the route when they are called. */
async function openFaulty(app) {
  const late = [];
  const fetch = async (url, init) => {
    const { fault } = JSON.parse(init.body);
    if (fault === "late" || fault === "twice") late.push(() => app.route(url, init));
    if (!fault || fault === "twice") return app.route(url, init);
    if (fault === "unanswered") await app.route(url, init).then(() => app.outcomes.at(-1));
    return new Response(fault, { status: 504 });
  };
  return { chat: await app.open({ fetch }), late };
}

async function ask(chat, ...texts) {
  for (const text of texts) await chat.sendMessage({ text });
}

async function assertHistory(app, expected) {
  assert.equal(gist(await app.history()).join(" "), expected);
  assert.equal(gist(await app.historyInPages()).join(" "), expected);
}

const CASES = {
  async "a failed regeneration drops nothing that another tab has gone on from"(app) {
    const { chat } = await openFaulty(app);
    await ask(chat, "A");
    await chat.regenerate(UNSENT);
    await ask(await app.open(), "B", "C");
    await ask(chat, "D");
    await assertHistory(app, "A ok B ok C ok D ok");
  },

  async "a failed regeneration drops nothing that its page has put back"(app) {
    const { chat } = await openFaulty(app);
    await ask(chat, "A", "B");
    const shown = [...chat.messages];
    await chat.regenerate({ messageId: shown[1].id, ...UNSENT });
    chat.messages = shown;
    await ask(chat, "C");
    await assertHistory(app, "A ok B ok C ok");
  },

  async "a question or an edit whose response was lost undoes no later edit"(app) {
    const { chat } = await openFaulty(app);
    for (const next of ["C", "D"]) {
      await chat.sendMessage({ text: "typo", messageId: chat.messages[0]?.id }, UNANSWERED);
      const other = await app.open();
      await other.sendMessage({ text: "A", messageId: other.messages[0].id });
      await ask(other, "B");
      await ask(chat, next);
      await assertHistory(app, `A ok B ok ${next} ok`);
    }
  },

  async "the retry of a failed question drops nothing that its page has only hidden"(app) {
    const { chat } = await openFaulty(app);
    await ask(chat, "A");
    await chat.sendMessage({ text: "B" }, UNSENT);
    chat.messages = chat.messages.slice(-1);
    await chat.regenerate();
    await assertHistory(app, "A ok B ok");
  },

  async "a question that is stored late takes its place before the later turns"(app) {
    const { chat, late } = await openFaulty(app);
    await ask(chat, "A");
    await chat.sendMessage({ text: "B" }, LATE);
    await ask(chat, "C", "D");
    await late[0]();
    await assertHistory(app, "A ok B ok C ok D ok");
  },

  async "an edit that comes late drops only what came before it was posted"(app) {
    const { chat, late } = await openFaulty(app);
    await ask(chat, "typo", "dropped");
    await chat.sendMessage({ text: "A", messageId: chat.messages[0].id }, LATE);
    await ask(chat, "B", "C");
    await late[0]();
    await assertHistory(app, "A B ok C ok");
    assert.equal(chat.texts.join(" "), "A B ok C ok");
  },

  async "a question that is stored after its own retry drops nothing"(app) {
    const { chat, late } = await openFaulty(app);
    await chat.sendMessage({ text: "A" }, LATE);
    await chat.regenerate();
    await ask(chat, "B");
    await late[0]();
    await assertHistory(app, "A ok B ok");
  },

  async "a late copy of a post drops nothing"(app) {
    const { chat, late } = await openFaulty(app);
    await chat.sendMessage({ text: "A" }, TWICE);
    await ask(chat, "B", "C");
    await late[0]();
    await assertHistory(app, "A ok B ok C ok");
  },

  async "a late regeneration keeps the turns of a page that has reloaded meanwhile"(app) {
    const { chat, late } = await openFaulty(app);
    await ask(chat, "A");
    await chat.regenerate(LATE);
    await ask(await app.open(), "B", "C");
    app.script.push(words("anew"));
    await late[0]();
    await assertHistory(app, "A ok B ok C ok");
    assert.equal(app.script.length, 1, "the model is not called");
  },

  async "a late question stays away if an edit has dropped it"(app) {
    const { chat, late } = await openFaulty(app);
    await ask(chat, "typo");
    await chat.sendMessage({ text: "dropped" }, LATE);
    await chat.sendMessage({ text: "A", messageId: chat.messages[0].id });
    await late[0]();
    await assertHistory(app, "A ok");
  },

  async "a failed edit overwrites no later edit of another tab"(app) {
    const { chat } = await openFaulty(app);
    await ask(chat, "typo");
    const messageId = chat.messages[0].id;
    await chat.sendMessage({ text: "old", messageId }, UNSENT);
    await (await app.open()).sendMessage({ text: "A", messageId });
    await ask(chat, "B");
    await assertHistory(app, "A ok B ok");
  },

  async "an edit drops an unfinished answer with its question, also after a trim"(app) {
    const chat = await app.open();
    await ask(chat, "typo");
    let mayEnd = false;
    async function* slowly() {
      yield* words("slow");
      await until(() => mayEnd);
    }
    app.script.push(slowly());
    const other = await app.open();
    const asked = ask(other, "dropped");
    await until(() => other.messages.length === 4);
    const editor = await app.open();
    void editor.resumeStream();
    await until(() => editor.texts[3] === "slow");
    await editor.stop();
    await editor.sendMessage({ text: "A", messageId: chat.messages[0].id });
    mayEnd = true;
    await asked;
    await app.client.trim(app.stream, { before: 2 });
    await assertHistory(app, "A ok");
  },

  async "an edit drops no word of a running answer that its page has not shown"(app) {
    let said = 1;
    async function* slowly() {
      const [start, first, second, end] = words("a", "b");
      yield* [start, first];
      await until(() => said > 1);
      yield second;
      await until(() => said > 2);
      yield end;
    }
    app.script.push(slowly());
    const asker = await app.open();
    const asked = ask(asker, "typo");
    await until(() => asker.texts[1] === "a");
    const [loaded, left] = [await app.open(), await app.open()];
    void left.resumeStream();
    await until(() => left.texts[1] === "a");
    await left.stop();
    said++;
    await until(() => asker.texts[1] === "ab");
    for (const page of [loaded, left]) {
      await page.sendMessage({ text: "A", messageId: page.messages[0].id });
      assert.match(`${page.error}`, /Load the chat again/);
    }
    said++;
    await asked;
    await assertHistory(app, "typo ab");
  },

  async "a question behind a failed edit is posted until nothing overtakes it"(app) {
    let rivals = 0;
    const fetch = async (url, init) => {
      if (JSON.parse(init.body).fault) return new Response("down", { status: 504 });
      if (rivals-- > 0) await app.client.append(app.stream, ["another program's"]);
      return app.route(url, init);
    };
    const chat = await app.open({ fetch });
    await ask(chat, "typo");
    await chat.sendMessage({ text: "A", messageId: chat.messages[0].id }, UNSENT);
    rivals = 9;
    await ask(chat, "B");
    await assertHistory(app, "A B ok");
  },

  async "what an edit has dropped stays away once the question's first version is gone"(app) {
    const chat = await app.open();
    await ask(chat, "typo", "dropped");
    await ask(await app.open(), "another tab's");
    await (await app.openRendered()).sendMessage({ text: "A", messageId: chat.messages[0].id });
    await assertHistory(app, "A ok");
    await app.client.trim(app.stream, { before: 2 });
    assert.equal((await app.client.page(app.stream)).records[0].seq, 2);
    await assertHistory(app, "A ok");
  },
};

test("failed and late posts", { timeout: 120_000, concurrency: 4 }, async (t) => {
  const cluster = await startCluster(t);
  await Promise.all(
    Object.entries(CASES).map(([name, run]) => t.test(name, () => run(new App(cluster)))),
  );
});
