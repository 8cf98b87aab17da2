// Chats through real load balancers, while a node that carries them is killed and tokens expire.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { describe, test } from "node:test";
import { Freshet } from "freshet-client";

import { openPage, range, startCluster, values } from "../../../testing/clients/rig.js";
import { startHaproxy, startNginx } from "../../../testing/clients/rig.js";

const TOKENS = 200;

/**
 * Writes and tails each chat, and follows their prefix. A quarter of the way through, it kills the node
 * of the first chat's tail. Returns what each reader got, and how many of that tail's requests failed.
 * Chromium runs this too, so it uses only its arguments.
 */
async function chatThroughKill({ Freshet, url, token, kill, chats, tokens }) {
  let failures = 0;
  let servedBy;
  const watchingFetch = async (url, init) => {
    const countAndThrow = (error) => {
      if (!init.signal.aborted) failures++;
      throw error;
    };
    const response = await fetch(url, init).catch(countAndThrow);
    servedBy = response.headers.get("served-by");
    const reader = response.body.getReader();
    async function pull(output) {
      const { done, value } = await reader.read().catch(countAndThrow);
      if (done) output.close();
      else output.enqueue(value);
    }
    return new Response(new ReadableStream({ pull }), response);
  };
  const client = new Freshet({ url, token: () => token(4) });
  // This token outlasts the test, so the first chat's tail is certain to be open at the kill.
  const witness = new Freshet({ url, token: () => token(3600), fetch: watchingFetch });
  const producer = client.producer();
  async function* speak() {
    for (let number = 0; number < tokens; number++) {
      await new Promise((resolve) => setTimeout(resolve, 30));
      yield number;
    }
  }
  async function listen(chat) {
    const heard = [];
    for await (const { seq, value } of (chat === chats[0] ? witness : client).tail(chat)) {
      if (chat === chats[0] && seq === tokens / 4) await kill(servedBy);
      if (heard.push(value) === tokens) return heard;
    }
  }
  async function listenToAll() {
    const heard = chats.map(() => []);
    for await (const { stream, records } of client.feed("chats/")) {
      heard[chats.indexOf(stream)].push(...records.map((record) => record.value));
      if (heard.every((values) => values.at(-1) === tokens - 1)) return heard;
    }
  }
  await Promise.all(chats.map((chat) => client.create(chat)));
  const [heard, heardByPrefix] = await Promise.all([
    Promise.all(chats.map(listen)),
    listenToAll(),
    ...chats.map((chat) => producer.appendAll(chat, speak())),
  ]);
  return { heard, heardByPrefix, failures };
}

async function assertWhole(cluster, chats, { heard, heardByPrefix, failures }) {
  assert.ok(failures > 0, "the kill broke the first chat's tail");
  const client = new Freshet({ url: cluster.urls, token: cluster.token() });
  for (const [place, chat] of chats.entries()) {
    assert.deepEqual(heard[place], range(TOKENS), chat);
    assert.deepEqual(heardByPrefix[place], range(TOKENS), chat);
    assert.deepEqual(await values(client.read(chat)), range(TOKENS), chat);
  }
}

describe("no chat has a repeated or missing token", { concurrency: true }, () => {
  for (const [name, startBalancer] of Object.entries({
    HAProxy: startHaproxy,
    nginx: startNginx,
  })) {
    test(`through ${name}`, { timeout: 180_000 }, async (t) => {
      const cluster = await startCluster(t);
      const url = await startBalancer(t, cluster);
      await assertPassesEverything(new Freshet({ url, token: cluster.token() }));

      const chats = range(60).map((number) => `chats/${number}`);
      const token = (seconds) => cluster.token({ read: ["chats/"], write: ["chats/"], seconds });
      const { kill } = cluster;
      const result = await chatThroughKill({ Freshet, url, token, kill, chats, tokens: TOKENS });
      await assertWhole(cluster, chats, result);
    });
  }

  test("in Chromium, through HAProxy", { timeout: 180_000 }, async (t) => {
    const cluster = await startCluster(t);
    // Chromium opens six connections to a host, too few to be sure of each node. So all go to one.
    const url = await startHaproxy(t, cluster, (it) =>
      it.replace(/server node[23].*/g, "$& backup"),
    );
    const files = createServer(async (request, response) => {
      if (!request.url.endsWith(".js")) return response.end();
      const script = await readFile(new URL(`../dist${request.url}`, import.meta.url));
      response.setHeader("Content-Type", "text/javascript").end(script);
    });
    await once(files.listen(0, "127.0.0.1"), "listening");
    t.after(() => files.close().closeAllConnections());

    const { page, assertNoMishaps } = await openPage(t);
    await page.exposeFunction("token", (seconds) => cluster.token({ seconds }));
    await page.exposeFunction("kill", cluster.kill);
    await page.goto(`http://127.0.0.1:${files.address().port}`);
    const chats = range(3).map((number) => `chats/${number}`);
    const result = await page.evaluate(`import("/index.js").then(({ Freshet }) =>
      (${chatThroughKill})({ Freshet, token, kill, ...${JSON.stringify({ url, chats, tokens: TOKENS })} }))`);
    await assertWhole(cluster, chats, result);
    assertNoMishaps();
  });
});

/** Checks what a balancer's defaults would break: large bodies, odd names, and one small record. */
async function assertPassesEverything(client) {
  const producer = client.producer({ create: true });
  await producer.append("large", "x".repeat(7 << 20));
  await client.fork("a b%2F?é", { source: "large", before: 0 });
  const tail = client.tail("a b%2F?é", { signal: AbortSignal.timeout(60_000) });
  await producer.append("a b%2F?é", "small");
  assert.equal((await tail.next()).value.value, "small");
  await tail.return();
}
