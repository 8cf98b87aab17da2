// Several of the SDK's chats, and several loads, with one transport and one ID.

import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { lastAssistantMessageIsCompleteWithToolCalls } from "ai";
import { FreshetChatTransport } from "freshet-client/ai";

import { expectFailure } from "../../../testing/clients/expected-failure.js";
import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, Chat, gate, gist, held, words } from "./chat-rig.js";

const shows = (chat, ...texts) =>
  until(() => chat.status === "ready" && `${gist(chat.messages)}` === `${texts}`);

const GOES_ON = { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls };

/** An answer that begins with `first`, and ends with `rest` once `opened` has resolved. */
async function* paused(first, opened, ...rest) {
  yield* first;
  await opened;
  yield* rest;
}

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

  async "a chat goes on from its result, though another is mounted before the answer ends"(rig) {
    const [pane, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.script.push(paused([call("locate"), ...words("here")], opened));
    const asked = pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    await pane.addToolOutput({ tool: "locate", toolCallId: "locate", output: "Oslo" });
    const dialog = await rig.mount(undefined, GOES_ON);
    rig.follow(dialog);
    opened.open();
    await asked;
    const expected = ["one", "[locate output-available]hereok"];
    assert.deepEqual(gist(await rig.app.history()), expected);
    await shows(dialog, ...expected);
    assert.deepEqual([pane.called, dialog.called], [["locate"], []]);
  },

  async "the chat that has had an answer's first call gets its others, and the next step"(rig) {
    const [pane, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.script.push(
      paused([call("locate", "a"), ...words("here")], opened, call("locate", "b")),
    );
    const asked = pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    await rig.mount(structuredClone(pane.messages), GOES_ON);
    const dialog = await rig.mount(undefined, GOES_ON);
    const resumed = dialog.resumeStream();
    await until(() => dialog.texts[1] === "here");
    opened.open();
    await Promise.all([asked, resumed]);
    assert.deepEqual([pane.called, dialog.called], [["a", "b"], []]);
    for (const toolCallId of "ab")
      await pane.addToolOutput({ tool: "locate", toolCallId, output: 1 });
    await shows(pane, "one", "[a output-available]here[b output-available]ok");
  },

  async "a follower keeps the result in an unfinished answer that its chat was mounted with"(rig) {
    const [old, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.script.push(paused([call("locate"), ...words("here")], opened));
    const asked = old.sendMessage({ text: "one" });
    await until(() => old.texts[1] === "here");
    await old.addToolOutput({ tool: "locate", toolCallId: "locate", output: "Oslo" });
    await old.stop();
    await asked;
    const chat = await rig.mount(structuredClone(old.messages), GOES_ON);
    rig.follow(chat);
    await until(() => chat.status === "streaming");
    opened.open();
    await shows(chat, "one", "[locate output-available]hereok");
  },

  async "a follower leaves the next step to the chat whose result it was mounted with"(rig) {
    const [pane, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.script.push(paused([call("locate"), ...words("here")], opened));
    const asked = pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    await pane.addToolOutput({ tool: "locate", toolCallId: "locate", output: "Oslo" });
    const sendAutomaticallyWhen = mock.fn(GOES_ON.sendAutomaticallyWhen);
    const dialog = await rig.mount(structuredClone(pane.messages), { sendAutomaticallyWhen });
    rig.follow(dialog);
    await until(() => dialog.status === "streaming" && dialog.texts[1] === "here");
    opened.open();
    await asked;
    await until(() => dialog.error || dialog.texts[1] === "hereok");
    assert.equal(sendAutomaticallyWhen.mock.calls.filter((it) => it.result).length, 0);
    for (const chat of [pane, dialog]) await shows(chat, "one", "[locate output-available]hereok");
  },

  async "an answer goes on if two chats have a result each"(rig) {
    const [old, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.script.push(
      paused([call("locate", "a"), ...words("here")], opened, call("locate", "b")),
    );
    const asked = old.sendMessage({ text: "one" });
    await until(() => old.texts[1] === "here");
    const chat = await rig.mount(structuredClone(old.messages), GOES_ON);
    const resumed = chat.resumeStream();
    opened.open();
    await Promise.all([asked, resumed]);
    await old.addToolOutput({ tool: "locate", toolCallId: "b", output: 1 });
    await chat.addToolOutput({ tool: "locate", toolCallId: "a", output: 1 });
    await sleep(3000);
    await expectFailure("bug 829", "an_answer_goes_on_if_two_chats_have_a_result_each", async () =>
      assert.equal(rig.app.prompts.length, 2, "bug 829"),
    );
  },

  async "a watching chat that is attached again leaves the call to the one that has asked"(rig) {
    const [side, pane, opened] = [await rig.mount(), await rig.mount(), gate()];
    rig.follow(side);
    rig.app.script.push(paused(words("here"), opened, call("locate")));
    const asked = pane.sendMessage({ text: "one" });
    await until(() => side.texts[1] === "here");
    rig.transport.attach(side);
    opened.open();
    await asked;
    await shows(side, "one", "here[locate input-available]");
    assert.deepEqual([pane.called, side.called], [["locate"], []]);
  },

  async "a watching tab that is given a load does not post the next step"(rig) {
    const [asker, opened] = [await rig.app.open(), gate()];
    rig.app.tools.weather = { execute: () => "rain" };
    rig.app.script.push(paused(words("here"), opened, call("weather")));
    const asked = asker.sendMessage({ text: "one" });
    await until(() => asker.texts[1] === "here");
    const watcher = await rig.mount(undefined, GOES_ON);
    const resumed = watcher.resumeStream();
    await until(() => watcher.texts[1] === "here");
    watcher.messages = await rig.transport.loadMessages(rig.app.id);
    opened.open();
    await Promise.all([asked, resumed]);
    assert.deepEqual(gist(await rig.app.history()), ["one", "here[weather output-available]"]);
  },

  async "nor does one that keeps older messages before the load's"(rig) {
    const [asker, opened] = [await rig.app.open(), gate()];
    rig.app.tools.weather = { execute: () => "rain" };
    rig.app.script.push([call("weather", "old")], paused(words("here"), opened, call("weather")));
    await asker.sendMessage({ text: "one" });
    const asked = asker.sendMessage({ text: "two" });
    await until(() => asker.texts[3] === "here");
    const watcher = await rig.mount(undefined, GOES_ON);
    const resumed = watcher.resumeStream();
    await until(() => watcher.texts[3] === "here");
    const { messages } = await rig.transport.loadPage(rig.app.id, { size: 1 });
    watcher.messages = [...watcher.messages.slice(0, 2), ...messages];
    opened.open();
    await Promise.all([asked, resumed]);
    assert.deepEqual([rig.app.prompts.length, watcher.error], [2, undefined]);
  },

  async "a following chat catches up with a load that is out of date"(rig) {
    const [chat, other] = [await rig.mount(), await rig.app.open()];
    rig.follow(chat);
    await chat.sendMessage({ text: "one" });
    const expected = ["one", "ok"];
    for (const [asker, text, loader] of [
      [chat, "two", rig.transport],
      [other, "three", rig.transport],
      [chat, "four", new FreshetChatTransport({ client: rig.app.client })],
    ]) {
      const loaded = await loader.loadMessages(rig.app.id);
      await asker.sendMessage({ text });
      expected.push(text, "ok");
      await shows(chat, ...expected);
      chat.messages = loaded;
      await shows(chat, ...expected);
    }
  },

  async "a load does not take a following chat back to an answer that it has left"(rig) {
    const [asker, opened] = [await rig.app.open(), gate()];
    rig.app.script.push(paused(words("here"), opened));
    const asked = asker.sendMessage({ text: "one" });
    await until(() => asker.texts[1] === "here");
    const chat = await rig.mount();
    rig.follow(chat);
    const resumed = chat.resumeStream();
    await until(() => chat.texts[1] === "here");
    await chat.stop();
    await resumed;
    const resumeStream = mock.method(chat, "resumeStream");
    const loaded = await rig.transport.loadMessages(rig.app.id);
    chat.messages = loaded;
    // The follower's own load replaces the list, and it resumes at once or not at all.
    await until(() => chat.messages !== loaded);
    assert.equal(resumeStream.mock.callCount(), 0);
    opened.open();
    await asked;
    await shows(chat, "one", "here");
  },

  async "a call goes back to the asker if the chat that has taken it over stops"(rig) {
    const [pane, opened] = [await rig.mount(), gate()];
    rig.follow(pane);
    rig.app.script.push(paused(words("here"), opened, call("locate")));
    void pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    const dialog = await rig.mount();
    void dialog.resumeStream();
    await until(() => dialog.texts[1] === "here");
    await dialog.stop();
    await until(() => dialog.status === "ready");
    opened.open();
    await shows(pane, "one", "here[locate input-available]");
    assert.deepEqual([pane.called, dialog.called, pane.error], [["locate"], [], undefined]);
  },

  async "a call is not lost with a chat that stops just before it would have got there"(rig) {
    const [pane, opened] = [await rig.mount(), gate()];
    rig.app.script.push(paused(words("here"), opened, call("locate")));
    const asked = pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    const dialog = await rig.mount();
    // Nothing reads this resumption, so it stays behind the asker.
    Object.defineProperty(dialog, "status", { value: "streaming", configurable: true });
    await dialog.transport.reconnectToStream({ chatId: rig.app.id });
    opened.open();
    await rig.app.history();
    assert.deepEqual(pane.called, []);
    delete dialog.status;
    await asked;
    assert.deepEqual([pane.called, dialog.called], [["locate"], []]);
  },

  async "only one of the chats that read an answer posts its next step"(rig) {
    const [pane, opened] = [await rig.mount([], GOES_ON), gate()];
    rig.app.tools.weather = { execute: () => "rain" };
    rig.app.script.push(paused(words("here"), opened, call("weather")));
    const asked = pane.sendMessage({ text: "one" });
    await until(() => pane.texts[1] === "here");
    const dialog = await rig.mount(undefined, GOES_ON);
    const resumed = dialog.resumeStream();
    await until(() => dialog.texts[1] === "here");
    opened.open();
    await Promise.all([asked, resumed]);
    assert.deepEqual(gist(pane.messages), ["one", "here[weather output-available]"]);
    assert.deepEqual(gist(dialog.messages), ["one", "here[weather output-available]ok"]);
    assert.deepEqual([rig.app.prompts.length, pane.error, dialog.error], [2, undefined, undefined]);
  },

  async "a chat follows again once another has stored its failed question"(rig) {
    const pane = await rig.mount();
    rig.follow(pane);
    rig.transport.fetch = async () => Response.error();
    await pane.sendMessage({ text: "one" });
    rig.transport.fetch = rig.app.route;
    await (await rig.mount(structuredClone(pane.messages))).sendMessage({ text: "two" });
    assert.deepEqual(gist(await rig.app.history()), ["one", "two", "ok"]);
    await until(() => `${pane.texts}` === "one,two,ok");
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
      async function mount(messages, options) {
        messages ??= await transport.loadMessages(app.id);
        const called = [];
        const onToolCall = ({ toolCall }) => void called.push(toolCall.toolCallId);
        const chat = new Chat({ id: app.id, transport, messages, onToolCall, ...options });
        return Object.assign(chat, { called });
      }
      const follow = (chat) => t.after(transport.follow(chat, { onError: assert.ifError }));
      return check({ app, transport, mount, follow });
    };
    await Promise.all(Object.entries(CASES).map(([name, check]) => t.test(name, run(check))));
  });
}
