// The documents' recipes store every record once and in order through refusals and broken
// connections, and the same clients without them do not.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as stock from "@durable-streams/client";
import { retryingFetch } from "../../../examples/producers/retrying-fetch.mjs";
import { cluster } from "./cluster.js";
import { faults, startProxy } from "./proxy.js";
import { paced, writeWithNpm, writeWithPython } from "./recipes.js";

const RECORDS = Array.from({ length: 200 }, (_, number) => ({ number }));
const FEW_RECORDS = RECORDS.slice(0, 12);
/** A node holds a batch that has overtaken another for 2 s, so this makes it answer 409. */
const LONG_REFUSAL = faults.refuse(429, 3);
const EVERY_FAULT = {
  0: faults.storeThenHangUp,
  1: faults.refuse(503, 1),
  3: faults.storeThenFail(503),
  4: faults.hangUp,
  5: faults.refuse(500),
  6: faults.storeThenFail(502),
  8: LONG_REFUSAL,
  9: faults.refuse(507, 1),
};

/** Creates a stream, and returns its URL through a faulty proxy and a way to read it back. */
async function faultyStream(context, plan, onAttempt) {
  const path = `/v1/stream/refusals/${crypto.randomUUID()}`;
  const direct = cluster.balancer_url + path;
  await stock.DurableStream.create({ url: direct, contentType: "application/json" });
  const proxy = await startProxy(context, [cluster.balancer_url], plan, onAttempt);
  const stored = async () => (await stock.stream({ url: direct, live: false })).json();
  return { url: proxy + path, direct, stored };
}

function post(fetch, url, headers, signal) {
  headers = { "Content-Type": "application/json", ...headers };
  return fetch(url, { method: "POST", headers, body: "1", signal });
}

const stamp = (epoch, seq) => ({ "Producer-Id": "p", "Producer-Epoch": epoch, "Producer-Seq": seq });

const cases = {
  async "npm's recipe stores every record once and in order through every fault"(t) {
    const { url, stored } = await faultyStream(t, EVERY_FAULT);
    await writeWithNpm(url, paced(RECORDS));
    assert.deepEqual(await stored(), RECORDS);
  },

  async "npm's producer loses records to one 429 without the wrapper"(t) {
    const { url, stored } = await faultyStream(t, { 8: LONG_REFUSAL });
    const writing = writeWithNpm(url, paced(RECORDS), { retryingFetch: () => fetch });
    await assert.rejects(writing, { status: 429 });
    assert.ok((await stored()).length < RECORDS.length);
  },

  async "and without the recipe's abort, its flush() then resolves as if all were stored"(t) {
    const { url, stored } = await faultyStream(t, { 0: LONG_REFUSAL });
    const stream = new stock.DurableStream({ url, contentType: "application/json" });
    const producer = new stock.IdempotentProducer(stream, "p");
    producer.append("1");
    await producer.flush();
    assert.deepEqual(await stored(), []);
  },

  async "it also loses them with the package's createFetchWithBackoff, which throws the 409 that follows"(t) {
    const { url, stored } = await faultyStream(t, { 8: LONG_REFUSAL });
    const retryingFetch = () => stock.createFetchWithBackoff(fetch);
    await assert.rejects(writeWithNpm(url, paced(RECORDS), { retryingFetch }), { status: 409 });
    assert.ok((await stored()).length < RECORDS.length);
  },

  async "npm's recipe throws a final refusal, and stores nothing behind it"(t) {
    const { url, stored } = await faultyStream(t, { 8: faults.refuse(401) });
    await assert.rejects(writeWithNpm(url, paced(RECORDS)), { status: 401 });
    const records = await stored();
    assert.ok(records.length < RECORDS.length);
    assert.deepEqual(records, RECORDS.slice(0, records.length));
  },

  async "neither recipe takes the read that follows a redirect for its append's success"(t) {
    const npm = await faultyStream(t, { 0: faults.redirect(301, () => npm.direct) });
    await assert.rejects(writeWithNpm(npm.url, [1]), /redirect/);
    const python = await faultyStream(t, { 0: faults.redirect(301, () => python.direct) });
    const following = (code) => code.replace("transport=", "follow_redirects=True, transport=");
    assert.equal(await writeWithPython(python.url, [1], following), 1);
  },

  async "npm's recipe fails once its stream has been closed, or deleted and made again"(t) {
    const close = (url) => fetch(url, { method: "POST", headers: { "Stream-Closed": "true" } });
    const replace = async (url) => {
      await fetch(url, { method: "DELETE" });
      await stock.DurableStream.create({ url, contentType: "application/json" });
    };
    for (const interfere of [close, replace]) {
      const { url, direct, stored } = await faultyStream(t, {});
      async function* records() {
        yield 0;
        while ((await stored()).length === 0);
        yield 1;
        while ((await stored()).length === 1);
        await interfere(direct);
        yield 2;
      }
      await assert.rejects(writeWithNpm(url, records()), { status: 409 });
    }
  },

  async "the wrapper waits for Retry-After, in seconds or as a date"(t) {
    const inThreeSeconds = new Date(Date.now() + 3000).toUTCString();
    const waits = [2, inThreeSeconds].map(async (retryAfter) => {
      const notBefore = retryAfter === 2 ? Date.now() + 2000 : Date.parse(retryAfter);
      const { url } = await faultyStream(t, { 0: faults.refuse(429, retryAfter) });
      assert.ok((await post(retryingFetch(), url, stamp(0, 0))).ok);
      assert.ok(Date.now() >= notBefore);
    });
    await Promise.all(waits);
  },

  async "the wrapper gives up an attempt that is never answered"(t) {
    const { url, stored } = await faultyStream(t, { 0: faults.neverAnswer });
    await post(retryingFetch({ timeoutMs: 2000 }), url, stamp(0, 0));
    assert.deepEqual(await stored(), [1]);
  },

  async "an abort ends the wrapper's attempt, and its wait for the next"(t) {
    const reason = new Error("enough");
    for (const fault of [faults.neverAnswer, faults.refuse(429, 3600)]) {
      const stop = new AbortController();
      const abortSoon = () => setTimeout(() => stop.abort(reason), 200);
      const { url, stored } = await faultyStream(t, { 0: fault }, abortSoon);
      const fetch = retryingFetch({ timeoutMs: 3_600_000 });
      await assert.rejects(post(fetch, url, stamp(0, 0), stop.signal), reason);
      assert.deepEqual(await stored(), []);
    }
  },

  async "the wrapper never repeats an append that has no producer headers"(t) {
    const { url, stored } = await faultyStream(t, { 0: faults.storeThenFail(503) });
    assert.equal((await post(retryingFetch(), url, {})).status, 503);
    assert.deepEqual(await stored(), [1]);
  },

  async "a new epoch of a known producer can lose records even so, as the documents warn"(t) {
    const { url } = await faultyStream(t, { 1: LONG_REFUSAL, 2: LONG_REFUSAL });
    await post(fetch, url, stamp(0, 0));
    class Restarted extends stock.IdempotentProducer {
      constructor(stream, _, options) {
        super(stream, "p", { ...options, epoch: 1 });
      }
    }
    const writing = writeWithNpm(url, paced(RECORDS), { IdempotentProducer: Restarted });
    await assert.rejects(writing, { status: 400 });
  },

  async "Python's recipe stores every record once and in order through every fault"(t) {
    const { url, stored } = await faultyStream(t, EVERY_FAULT);
    assert.equal(await writeWithPython(url, FEW_RECORDS), 0);
    assert.deepEqual(await stored(), FEW_RECORDS);
  },

  async "Python's transport keeps a forked process's appends apart from its parent's"(t) {
    const { url, stored } = await faultyStream(t, {});
    const forking = (code) => `${code}
import os
client = httpx.Client(transport=ProducerTransport())
is_parent = os.fork() and os.wait()
DurableStream(url, content_type="application/json", client=client).append(bool(is_parent))`;
    assert.equal(await writeWithPython(url, [], forking), 0);
    assert.deepEqual(await stored(), [false, true]);
  },

  async "Python's transport gives a forked process connections of its own"(t) {
    const { url, stored } = await faultyStream(t, {});
    const forking = (code) => `${code}
import os
def own_address():
    return client.post(url, json=1).extensions["network_stream"].get_extra_info("client_addr")
parents = own_address()
if os.fork() == 0:
    os._exit(own_address() == parents)
sys.exit(os.wait()[1] != 0)`;
    assert.equal(await writeWithPython(url, [], forking), 0);
    assert.deepEqual(await stored(), [1, 1]);
  },

  async "Python's client stops at one 429 without the transport"(t) {
    const { url, stored } = await faultyStream(t, { 2: LONG_REFUSAL });
    const without = (code) => code.replace("transport=ProducerTransport()", "");
    assert.equal(await writeWithPython(url, FEW_RECORDS, without), 1);
    assert.deepEqual(await stored(), FEW_RECORDS.slice(0, 2));
  },
};

// The limit ends a wait that is hopeless. It measures nothing.
test("stock clients behind a faulty proxy", { concurrency: true, timeout: 120_000 }, (t) =>
  Promise.all(Object.entries(cases).map(([name, run]) => t.test(name, run))),
);
