// More tails than a browser has connections for HTTP/1.1.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { test } from "node:test";

import { openPage, range, startCluster } from "../../../testing/clients/rig.js";

/** Opens a page that can import the client. */
async function openClientPage(t) {
  const files = createServer(async (request, response) => {
    if (!request.url.endsWith(".js")) return response.end();
    const script = await readFile(new URL(`../dist${request.url}`, import.meta.url));
    response.setHeader("Content-Type", "text/javascript").end(script);
  });
  await once(files.listen(0, "127.0.0.1"), "listening");
  t.after(() => files.close().closeAllConnections());
  const { page, assertNoMishaps } = await openPage(t);
  await page.goto(`http://127.0.0.1:${files.address().port}`);
  return { page, assertNoMishaps };
}

test(
  "a refused view leaves a page's other views on one connection",
  { timeout: 90_000 },
  async (t) => {
    const cluster = await startCluster(t, ["--nodes=1"]);
    const { page, assertNoMishaps } = await openClientPage(t);
    const watchAndAppend = async ({ prefixes, ...options }) => {
      const { Freshet } = await import("/index.js");
      const client = new Freshet(options);
      const views = prefixes.map((prefix) => client.watch(prefix));
      await Promise.all(views.map((view) => view.next()));
      const changes = Promise.all(views.map((view) => view.next()));
      const refusal = await client
        .watch("others/")
        .next()
        .catch((error) => error.code);
      for (const prefix of prefixes) await client.append(`${prefix}chat`, [1], { create: true });
      return [refusal, (await changes).map(({ value }) => value.length)];
    };
    const prefixes = range(7).map((number) => `teams/${number}/`);
    const options = { url: cluster.urls[0], token: cluster.token({ read: ["teams/"] }), prefixes };
    assert.deepEqual(await page.evaluate(watchAndAppend, options), ["forbidden", Array(7).fill(1)]);
    assertNoMishaps();
  },
);

test("hidden tabs stay current, and leave room for other calls", { timeout: 90_000 }, async (t) => {
  const cluster = await startCluster(t, ["--nodes=1"]);
  const { page, assertNoMishaps } = await openClientPage(t);

  // A page's connections are shared as those of all tabs are, so each client stands for a tab.
  const followAndAppend = async ({ streams, ...options }) => {
    Object.defineProperty(document, "visibilityState", { value: "hidden" });
    const { Freshet } = await import("/index.js");
    const writer = new Freshet(options).producer({ create: true });
    const appendToAll = (value) => Promise.all(streams.map((it) => writer.append(it, value)));
    await appendToAll(0);
    const following = streams.map(async (stream) => {
      const seen = [];
      for await (const { value } of new Freshet(options).follow(stream)) {
        if (seen.push(value) === 4) return seen;
      }
    });
    for (const value of [1, 2, 3]) {
      await new Promise((resolve) => setTimeout(resolve, 700));
      await appendToAll(value);
    }
    return Promise.all(following);
  };
  const streams = range(8).map((number) => `chats/${number}`);
  const options = { url: cluster.urls[0], token: cluster.token(), patienceMs: 0 };
  const seen = await page.evaluate(followAndAppend, { streams, ...options });
  assert.deepEqual(seen, Array(8).fill(range(4)));
  assertNoMishaps();
});
