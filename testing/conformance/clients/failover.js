// The protocol's stock clients write and tail while the owner of their streams gets a kill -9.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import * as stock from "@durable-streams/client";
import { retryingFetch } from "../../../examples/producers/retrying-fetch.mjs";
import { cluster, streamOf } from "./cluster.js";
import { faults, startProxy } from "./proxy.js";
import { paced, writeWithNpm, writeWithPython } from "./recipes.js";

const BEFORE = 200;
const AFTER = 200;
const [owner, survivor] = cluster.nodes;
let ownerIsDead = false;

/** Each kind of client says when it is underway, and the last to do so has the owner killed. */
function killAfter(clients) {
  let kill;
  const killed = new Promise((resolve) => (kill = resolve));
  return () => {
    if (--clients === 0) kill((ownerIsDead = process.kill(owner.pid, "SIGKILL")));
    return killed;
  };
}

/** The client gives up if the kill cuts its response off. Whoever `resumes` may go on, once. */
async function tail({ url, live, fetch, resumes }, onRecords) {
  const seen = [];
  for (let offset = "-1", ended = false; !ended; ) {
    const response = await stock.stream({ url, offset, live, fetch });
    await new Promise((resolve, reject) => {
      response.closed.catch((error) => {
        if (!resumes || !ownerIsDead) return reject(error);
        resumes = false;
        resolve();
      });
      response.subscribeJson((batch) => {
        batch.items.forEach((record) => onRecords(seen.push(record)));
        ({ offset, streamClosed: ended } = batch);
        if (ended) resolve();
      });
    });
  }
  return seen;
}

async function npm({ name, fetch, producerFetch, resumes, underway }) {
  const url = survivor.url + (await streamOf(owner, name));
  const handle = await stock.DurableStream.create({ url, contentType: "application/json" });
  const errors = [];
  const onError = (error) => errors.push(error);
  const producer = new stock.IdempotentProducer(handle, "p", { fetch: producerFetch, onError });
  let killed = false;
  const watch = (count) => count === BEFORE && underway().then(() => (killed = true));
  const tails = Promise.all([
    tail({ url, live: "long-poll", fetch, resumes }, watch),
    tail({ url, live: "sse", fetch, resumes }, () => {}),
  ]);

  const written = [];
  for (let left = AFTER; left > 0 && errors.length === 0; left -= killed) {
    written.push({ number: written.length, text: "ü".repeat(100) });
    producer.append(JSON.stringify(written.at(-1)));
    await sleep(2);
  }
  await producer.close();

  assert.deepEqual(errors, []);
  for (const seen of await tails) assert.deepEqual(seen, written);
  assert.deepEqual(await (await stock.stream({ url, live: false })).json(), written);
}

async function python(context, underway) {
  const url = survivor.url + (await streamOf(owner, "python"));
  const script = fileURLToPath(new URL("python.py", import.meta.url));
  const child = spawn("python3", [script, url], { stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => child.kill());
  child.stdout.once("data", () => underway().then(() => child.stdin.end()));
  assert.deepEqual(await once(child, "exit"), [0, null]);
}

/** As a load balancer would: to the owner itself until a request fails, and then elsewhere. */
function balanced() {
  let node = owner;
  return (url, options) =>
    fetch(`${url}`.replace(survivor.url, node.url), options).catch((error) => {
      node = survivor;
      throw error;
    });
}

/**
 * Appends one record through the owner, which is killed after it has stored the record and before
 * its answer reaches the client. Returns what the stream then holds.
 */
async function appendAsOwnerDies(name, underway, append) {
  const url = survivor.url + (await streamOf(owner, name));
  const dying = async (url, options) => {
    if (ownerIsDead || options?.method !== "POST") return fetch(url, options);
    assert.ok((await fetch(`${url}`.replace(survivor.url, owner.url), options)).ok);
    await underway();
    throw new TypeError("fetch failed");
  };
  const options = { url, contentType: "application/json", fetch: dying };
  await append(await stock.DurableStream.create(options), dying);
  return (await stock.stream({ url, live: false })).json();
}

/**
 * Writes with one of the documents' recipes through a proxy to the owner, which is killed after it
 * has stored the third append and before the proxy has answered. The fifth is refused.
 */
async function recipeAsOwnerDies(context, name, underway, write) {
  const path = await streamOf(owner, name);
  await stock.DurableStream.create({ url: survivor.url + path, contentType: "application/json" });
  const storeThenKill = async (forward) => {
    await forward();
    await underway();
    throw new Error("the owner died");
  };
  const plan = { 2: storeThenKill, 4: faults.refuse(429, 1) };
  const records = Array.from({ length: 30 }, (_, number) => ({ number }));
  await write((await startProxy(context, [owner.url, survivor.url], plan)) + path, records);
  const stored = await stock.stream({ url: survivor.url + path, live: false });
  assert.deepEqual(await stored.json(), records);
}

// The limit ends a wait that is hopeless. It measures nothing.
const options = { concurrency: true, timeout: 120_000 };
test("every record arrives once and in order when the owner is killed", options, async (t) => {
  const underway = killAfter(7);
  await Promise.all([
    t.test("npm, through another node, where the producer needs no retry", () =>
      npm({ name: "relayed", underway }),
    ),
    t.test("npm, connected to the owner, with the wrapper for the producer", () => {
      const fetch = balanced();
      const producerFetch = retryingFetch({ fetch });
      return npm({ name: "direct", fetch, producerFetch, resumes: true, underway });
    }),
    t.test("npm's producer stores once an append whose answer died with the node", async () => {
      const stored = await appendAsOwnerDies("producer", underway, (handle, fetch) => {
        const options = { fetch: retryingFetch({ fetch }), onError: assert.ifError };
        const producer = new stock.IdempotentProducer(handle, "p", options);
        producer.append('"token"');
        return producer.flush();
      });
      assert.deepEqual(stored, ["token"]);
    }),
    t.test("npm's plain append() stores it twice, as the documents warn", async () => {
      const stored = await appendAsOwnerDies("plain", underway, (handle) => handle.append('"token"'));
      assert.deepEqual(stored, ["token", "token"]);
    }),
    t.test("npm's recipe, through a proxy to the owner", (t) =>
      recipeAsOwnerDies(t, "npm-recipe", underway, (url, records) => writeWithNpm(url, paced(records))),
    ),
    t.test("Python's recipe, through a proxy to the owner", (t) =>
      recipeAsOwnerDies(t, "python-recipe", underway, async (url, records) =>
        assert.equal(await writeWithPython(url, records), 0),
      ),
    ),
    t.test("Python, through another node", (t) => python(t, underway)),
  ]);
});
