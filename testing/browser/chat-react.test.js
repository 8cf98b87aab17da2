// The page of docs/chats.md in React, with versions 6 and 7 of the AI SDK, through real reloads and tabs.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { dirname } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { App, call, callsIn, gist, words } from "../../clients/typescript/test/chat-rig.js";
import { startCluster } from "../clients/rig.js";
import { ROOT, openPage, until } from "./rig.js";

const PAGE = `
  import { Chat, useChat } from "@ai-sdk/react";
  import { createElement, StrictMode, useEffect, useState } from "react";
  import { createRoot } from "react-dom/client";
  import { Freshet } from "freshet-client";
  import { FreshetChatTransport } from "freshet-client/ai";

  const { url, token, id, rendered } = await (await fetch("/settings")).json();
  const transport = new FreshetChatTransport({ client: new Freshet({ url, token }) });
  const messages = rendered ?? (await transport.loadPage(id)).messages;
  const onToolCall = ({ toolCall }) => toolCall.toolName === "locate" && noteRun(toolCall.toolCallId);
  function Page() {
    const [chat] = useState(() => new Chat({ id, transport, messages, onToolCall }));
    useEffect(() => transport.attach(chat), [chat]);
    globalThis.chat = useChat({ chat, resume: true });
    return createElement("pre", {}, JSON.stringify(globalThis.chat.messages));
  }
  createRoot(document.body.appendChild(document.createElement("main"))).render(
    createElement(StrictMode, {}, createElement(Page)),
  );`;

/** The page, with the React package `name` and the client's package `sdk`. */
async function bundle(name, sdk) {
  const { build } = createRequire(`${ROOT}/examples/chat/`)("esbuild");
  const react = dirname(createRequire(import.meta.url).resolve(`${name}/package.json`));
  const ai = `${ROOT}/clients/typescript/node_modules/${sdk}`;
  const client = `${ROOT}/clients/typescript/dist`;
  const { outputFiles } = await build({
    stdin: { contents: PAGE, resolveDir: `${ROOT}/testing/browser` },
    alias: { ai, "@ai-sdk/react": react, "freshet-client": client, "freshet-client/ai": `${client}/ai.js` },
    bundle: true,
    format: "esm",
    write: false,
  });
  return outputFiles[0].text;
}

/** Has the model say each of `stages` once the returned function has been called again, the first at once. */
function sayInStages(app, ...stages) {
  let allowed = 0;
  async function* parts() {
    for (const [place, stage] of stages.entries()) {
      await until(() => allowed >= place);
      yield* stage;
    }
  }
  app.script.push(parts());
  return () => allowed++;
}

const messagesOf = async (tab) => JSON.parse(await tab.textContent("pre"));
const shows = (tab, expected) => until(async () => gist(await messagesOf(tab)).join("|") === expected);
const isReady = (tab) => tab.waitForFunction("chat.status === 'ready'");
const ask = (tab, message) => tab.evaluate((it) => void globalThis.chat.sendMessage(it), message);

const CASES = {
  async "a tab runs each call once through a reload, and no other tab runs any"({ app, open, runs }) {
    const goOn = sayInStages(app, [call("locate", "a")], [call("locate", "b")]);
    const first = await open();
    await ask(first, { text: "Q" });
    await until(() => runs.length > 0);
    await first.reload();
    const second = await open();
    for (const tab of [first, second]) await shows(tab, "Q|[a input-available]");
    goOn();
    for (const tab of [first, second]) await shows(tab, "Q|[a input-available][b input-available]");
    for (const tab of [first, second]) await isReady(tab);
    assert.deepEqual(runs, [
      [first, "a"],
      [first, "b"],
    ]);
  },

  async "a tab and its duplicate run a call once between them"({ app, open, runs }) {
    const goOn = sayInStages(app, words("wait"), [call("locate")]);
    const first = await open();
    await ask(first, { text: "Q" });
    await shows(first, "Q|wait");
    // A window that a page opens has a copy of its `sessionStorage`.
    const [duplicate] = await Promise.all([first.waitForEvent("popup"), first.evaluate("void open('/')")]);
    await shows(duplicate, "Q|wait");
    assert.equal(await duplicate.evaluate("sessionStorage.length"), 1);
    goOn();
    for (const tab of [first, duplicate]) await shows(tab, "Q|wait[locate input-available]");
    for (const tab of [first, duplicate]) await isReady(tab);
    assert.equal(runs.length, 1);
  },

  async "a resumed page keeps its result"({ app, open, runs }) {
    const goOn = sayInStages(app, [call("locate")], words("after"));
    const tab = await open();
    await ask(tab, { text: "Q" });
    await until(() => runs.length > 0);
    await tab.evaluate("chat.addToolOutput({ tool: 'locate', toolCallId: 'locate', output: 'Oslo' })");
    await tab.evaluate("chat.stop()");
    goOn();
    await tab.evaluate("chat.resumeStream()");
    await shows(tab, "Q|[locate output-available]after");
    assert.equal(runs.length, 1);
  },

  async "a reloaded page shows a denial, with its reason"({ app, open }) {
    app.script.push([call("pay")]);
    const goOn = sayInStages(app, words("then"), words("after"));
    const tab = await open();
    await ask(tab, { text: "Q" });
    await shows(tab, "Q|[pay approval-requested]");
    await isReady(tab);
    const decision = { id: callsIn(await messagesOf(tab))[0].approval.id, approved: false, reason: "too dear" };
    await tab.evaluate((it) => globalThis.chat.addToolApprovalResponse(it), decision);
    await ask(tab);
    await shows(tab, "Q|[pay output-denied]then");
    await tab.reload();
    await shows(tab, "Q|[pay output-denied]then");
    goOn();
    await shows(tab, "Q|[pay output-denied]thenafter");
    assert.deepEqual(callsIn(await messagesOf(tab))[0].approval, decision);
  },

  async "a rendered page gets the answer that has finished since, and may regenerate it"({ app, open, settings }) {
    const goOn = sayInStages(app, words("before"), words("after"));
    const stale = await open();
    await ask(stale, { text: "Q" });
    await shows(stale, "Q|before");
    settings.rendered = (await app.open()).messages;
    goOn();
    await app.history();
    const tab = await open();
    await shows(tab, "Q|beforeafter");
    await isReady(tab);
    await tab.evaluate("chat.regenerate()");
    await stale.evaluate("chat.regenerate()");
    await stale.waitForFunction("/Load the chat again/.test(chat.error)");
    assert.deepEqual(gist(await app.history()), ["Q", "ok"]);
  },
};

test("a chat in React", { timeout: 300_000 }, async (t) => {
  const [cluster, { page }] = await Promise.all([startCluster(t), openPage(t)]);
  for (const [version, name, sdk] of [
    [6, "ai-sdk-react-3", "ai"],
    [7, "@ai-sdk/react", "ai-7"],
  ]) {
    const script = await bundle(name, sdk);
    for (const [title, run] of Object.entries(CASES)) {
      await t.test(`SDK ${version}: ${title}`, async (t) => {
        const [app, runs, errors] = [new App(cluster), [], []];
        const settings = { url: cluster.urls, token: cluster.token(), id: app.id };
        const site = createServer(async (request, response) => {
          const send = (type, body) => response.setHeader("Content-Type", type).end(body);
          if (request.url === "/settings") return send("application/json", JSON.stringify(settings));
          if (request.url === "/page.js") return send("text/javascript", script);
          if (request.method === "GET") return send("text/html", "<script type=module src=/page.js></script>");
          const answer = await app.route(request.url, { body: await text(request) });
          response.writeHead(answer.status).end(await answer.text());
        });
        await once(site.listen(0, "127.0.0.1"), "listening");
        // The tabs of a context share their storage, as those of a user's browser do.
        const context = await page.context().browser().newContext();
        t.after(() => context.close().then(() => site.close().closeAllConnections()));
        context.on("weberror", (it) => errors.push(it.error().stack));
        await context.exposeBinding("noteRun", ({ page }, id) => void runs.push([page, id]));
        const open = async () => {
          const tab = await context.newPage();
          await tab.goto(`http://127.0.0.1:${site.address().port}`);
          await tab.waitForSelector("pre");
          return tab;
        };
        await run({ app, open, runs, settings });
        assert.deepEqual(errors, []);
      });
    }
  }
});
