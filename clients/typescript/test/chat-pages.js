// Several of the SDK's chats, and several loads, with one transport and one ID.

import assert from "node:assert/strict";
import { test } from "node:test";

import { FreshetChatTransport } from "freshet-client/ai";

import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, Chat, gate, gist, held, words } from "./chat-rig.js";

const shows = (chat, ...texts) =>
  until(() => chat.status === "ready" && `${gist(chat.messages)}` === `${texts}`);

const CASES = {
  async "a chat drops nothing that only a later chat has shown"({ app, mount }) {
    const pane = await mount();
    await pane.sendMessage({ text: "one" });
    await (await mount()).sendMessage({ text: "two" });
    await pane.regenerate();
    assert.match(`${pane.error}`, /Load the chat again/);
    assert.deepEqual(gist(await app.history()), ["one", "ok", "two", "ok"]);
  },

  async "two chats both follow, and a call goes to the one that has asked"(rig) {
    const [pane, dialog] = [await rig.mount(), await rig.mount()];
    for (const chat of [pane, dialog]) rig.follow(chat);
    await dialog.sendMessage({ text: "one" });
    await shows(pane, "one", "ok");
    const watched = gate();
    rig.app.script.push(held(watched, call("locate")));
    void pane.sendMessage({ text: "two" });
    await until(() => dialog.status !== "ready");
    watched.open();
    for (const chat of [pane, dialog])
      await shows(chat, "one", "ok", "two", "held[locate input-available]");
    assert.deepEqual([pane.called, dialog.called], [["locate"], []]);
  },

  async "a chat that is mounted during a post gets the answer and its call"(rig) {
    const [first, posted, arrived] = [await rig.mount(), gate(), gate()];
    rig.app.script.push([call("locate")]);
    rig.transport.fetch = (...request) => (
      posted.open(),
      arrived.then(() => rig.app.route(...request))
    );
    void first.sendMessage({ text: "one" });
    await posted;
    const second = await rig.mount(structuredClone(first.messages));
    const resumed = second.resumeStream();
    await rig.app.history();
    arrived.open();
    await resumed;
    assert.deepEqual(gist(second.messages), ["one", "[locate input-available]"]);
    assert.deepEqual([first.called, second.called], [[], ["locate"]]);
  },

  async "a chat that is mounted during a post that fails stores the question later"(rig) {
    const [first, posted, failed] = [await rig.mount(), gate(), gate()];
    rig.transport.fetch = () => (posted.open(), failed.then(() => Response.error()));
    const asked = first.sendMessage({ text: "one" });
    await posted;
    const second = await rig.mount(structuredClone(first.messages));
    failed.open();
    await asked;
    rig.transport.fetch = rig.app.route;
    await second.sendMessage({ text: "two" });
    assert.deepEqual(gist(await rig.app.history()), ["one", "two", "ok"]);
  },

  async "a load counts as seen only once the chat is given it"({ app, mount, transport }) {
    const chat = await mount();
    await chat.sendMessage({ text: "one" });
    await (await app.open()).sendMessage({ text: "two" });
    const loaded = await transport.loadMessages(app.id);
    await chat.regenerate();
    assert.match(`${chat.error}`, /Load the chat again/);
    chat.messages = loaded;
    await chat.sendMessage({ text: "uno", messageId: loaded[0].id });
    assert.deepEqual(gist(await app.history()), ["uno", "ok"]);
  },

  async "a load loses no question that an open chat has failed to post"(rig) {
    const chat = await rig.mount();
    rig.transport.fetch = async () => Response.error();
    await chat.sendMessage({ text: "one" });
    rig.transport.fetch = rig.app.route;
    await rig.transport.loadMessages(rig.app.id);
    await chat.sendMessage({ text: "two" });
    assert.deepEqual(gist(await rig.app.history()), ["one", "two", "ok"]);
  },

  async "the tab that has asked gets a call that was made before its next load, once"(rig) {
    const [first, left] = [await rig.mount(), gate()];
    rig.app.script.push(held(left, call("locate")));
    void first.sendMessage({ text: "one" });
    await until(() => rig.app.outcomes.length === 1);
    await first.stop();
    left.open();
    await rig.app.history();
    for (const expected of [["locate"], []]) {
      const chat = await rig.mount();
      await chat.resumeStream();
      assert.deepEqual(gist(chat.messages), ["one", "held[locate input-available]"]);
      assert.deepEqual(chat.called, expected);
    }
  },
};

const ENDINGS = {
  file: [{ type: "file", mediaType: "image/png", url: "data:image/png;base64,aGk=" }],
  source: [{ type: "source-url", sourceId: "a", url: "https://example.com" }],
  data: [{ type: "data-chart", id: "chart", data: "final" }],
  reasoning: [
    { type: "reasoning-start", id: "r" },
    { type: "reasoning-delta", id: "r", delta: "hm" },
    { type: "reasoning-end", id: "r" },
  ],
};
for (const [kind, ending] of Object.entries(ENDINGS)) {
  CASES[`a regeneration drops no ${kind} that its chat has not shown`] = async ({ app, mount }) => {
    const left = gate();
    async function* chunks() {
      yield* [{ type: "start" }, { type: "data-chart", id: "chart", data: "draft" }];
      yield* words("here");
      await left;
      yield* [...ending, { type: "finish" }];
    }
    app.toChunks = () => ReadableStream.from(chunks());
    const asker = await app.open();
    const asked = asker.sendMessage({ text: "draw" });
    await until(() => asker.texts[1] === "here");
    const chat = await mount();
    void chat.resumeStream();
    await until(() => chat.texts[1] === "here");
    await chat.stop();
    left.open();
    await asked;
    await chat.regenerate();
    assert.match(`${chat.error}`, /Load the chat again/);
    const reloaded = await app.openRendered();
    await reloaded.regenerate();
    assert.equal(reloaded.error, undefined);
  };
}

export function testPages(sdk) {
  const options = { timeout: 120_000, concurrency: true };
  test(`chats that share a transport, with version ${sdk} of the SDK`, options, async (t) => {
    const cluster = await startCluster(t, ["--nodes=1"]);
    const run = (check) => (t) => {
      const app = new App(cluster);
      const transport = new FreshetChatTransport({ client: app.connect(), fetch: app.route });
      async function mount(messages) {
        messages ??= await transport.loadMessages(app.id);
        const called = [];
        const onToolCall = ({ toolCall }) => void called.push(toolCall.toolCallId);
        return Object.assign(new Chat({ id: app.id, transport, messages, onToolCall }), { called });
      }
      const follow = (chat) => t.after(transport.follow(chat, { onError: assert.ifError }));
      return check({ app, transport, mount, follow });
    };
    await Promise.all(Object.entries(CASES).map(([name, check]) => t.test(name, run(check))));
  });
}
