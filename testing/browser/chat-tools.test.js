// The worst cases of a chat with tools, in real tabs. The routes and the model are those of the client's own tests.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { App, call, callsIn, gist } from "../../clients/typescript/test/chat-rig.js";
import { startCluster } from "../clients/rig.js";
import { ROOT, openPage, until } from "./rig.js";

const PAGE = `
  import { Freshet } from "freshet-client";
  import { FreshetChatTransport } from "freshet-client/ai";
  import { PlainChat } from "./plain-chat.js";
  globalThis.load = async ({ url, token, id }) => {
    const transport = new FreshetChatTransport({ client: new Freshet({ url, token }) });
    globalThis.chat = new PlainChat({ id, transport, messages: await transport.loadMessages(id), onChange() {} });
    transport.attach(chat);
  };`;

test("two real tabs agree with their chat", { timeout: 180_000 }, async (t) => {
  const resolveDir = `${ROOT}/examples/chat/page/`;
  const { build } = createRequire(resolveDir)("esbuild");
  const [cluster, bundle, ...browsers] = await Promise.all([
    startCluster(t),
    build({ stdin: { contents: PAGE, resolveDir }, bundle: true, write: false }),
    openPage(t),
    openPage(t),
  ]);
  const tabs = browsers.map(({ page }) => page);
  const [first, second] = tabs;
  let app;
  const site = createServer(async (request, response) => {
    if (request.method === "GET") return response.setHeader("Content-Type", "text/html").end();
    const answer = await app.route(request.url, { body: await text(request) });
    response.writeHead(answer.status).end(await answer.text());
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close().closeAllConnections());

  async function open(tab) {
    await tab.goto(`http://127.0.0.1:${site.address().port}`);
    await tab.addScriptTag({ content: bundle.outputFiles[0].text });
    await tab.evaluate((it) => globalThis.load(it), { url: cluster.urls, token: cluster.token(), id: app.id });
  }
  const send = (tab, message) => tab.evaluate((it) => globalThis.chat.sendMessage(it), message);
  async function decide(tab, approved) {
    const { id } = callsIn(await tab.evaluate("chat.messages"))[0].approval;
    await tab.evaluate((it) => globalThis.chat.addToolApprovalResponse(it), { id, approved });
    await send(tab);
  }
  /** Begins a chat whose request for approval both tabs show. */
  async function askToPay() {
    app = new App(cluster);
    app.script.push([call("pay")]);
    await open(first);
    await send(first, { text: "Q" });
    await open(second);
  }
  async function assertAgree(expected) {
    assert.deepEqual(gist(await app.history()), expected);
    await open(second);
    for (const tab of tabs) assert.deepEqual(gist(await tab.evaluate("chat.messages")), expected);
  }

  await t.test("a late denial does not undo a tool that has run", async () => {
    await askToPay();
    await decide(first, true);
    await decide(second, false);
    assert.match(await second.evaluate("chat.error.message"), /Load the chat again/);
    await assertAgree(["Q", "[pay output-available]ok"]);
    assert.deepEqual(app.payments, ["pay"]);
  });

  await t.test("a chat goes on after the other tab has stopped its tool, and after a failed request", async () => {
    await askToPay();
    app.tools.pay.execute = (_, { abortSignal }) =>
      app.payments.push("pay") && once(abortSignal, "abort").then(() => abortSignal.throwIfAborted());
    const approved = decide(first, true);
    await until(() => app.payments.length > 0);
    await Promise.all([second.evaluate("chat.transport.stop(chat.id)"), approved]);
    const { route } = app;
    app.route = () => new Response("down", { status: 502 });
    await send(first, { text: "failed" });
    app.route = route;
    await send(first, { text: "next" });
    await assertAgree(["Q", "[pay approval-responded]", "failed", "next", "ok"]);
    assert.deepEqual(app.payments, ["pay"]);
  });

  for (const { assertNoMishaps } of browsers) assertNoMishaps();
});
