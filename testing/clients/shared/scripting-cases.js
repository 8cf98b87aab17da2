// What the TypeScript and Python clients both do, with calls that the Rust client lacks or has in another form.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { range, until, values } from "../rig.js";
import { faults } from "./network.js";

export const scriptingCases = {
  async "an append gives the offset that a read gives, even if it was joined with others"({ connect, direct, stream }) {
    const call = await connect();
    await direct.create(stream);
    const item = { kind: "append", stream, records: [1] };
    const offsets = [...(await call("offsets", { items: [item] })), ...(await call("offsets", { items: [item, item] }))];
    assert.deepEqual(offsets, (await direct.page(stream)).records.map((it) => it.nextOffset));
  },

  async "a backward read from the snapshot keeps its start, though another snapshot is stored"({ connect, network, direct, stream }) {
    const call = await connect();
    for (const seq of range(14)) await direct.append(stream, ["x".repeat(900_000)], { create: true, snapshot: seq === 1 });
    const planned = network.plan('"backwards"', faults.none, (forward) => direct.append(stream, [0], { snapshot: true }).then(forward));
    assert.deepEqual(await call("backToSnapshot", { stream }), range(14).slice(1).reverse());
    assert.equal(planned.length, 0, "the read has had a second page");
  },

  async "a key matches its repeat in either client's spelling of a value"({ connect, cluster, stream }) {
    const call = await connect();
    const headers = { authorization: `Bearer ${cluster.token()}`, "content-type": "application/json", "freshet-create": "true" };
    const spellings = [
      String.raw`{"to":"Zürich 😀 \\u00fc \" 1e-7","sums":[0.00001,1.5e-7,0.25,3]}`,
      String.raw`{"to":"Z\u00fcrich \ud83d\ude00 \\u00fc \" 1e-7","sums":[1e-05,1.5e-07,0.25,3]}`,
    ];
    for (const [seq, body] of spellings.entries()) {
      const key = `key-${seq}`;
      const init = { method: "POST", headers: { ...headers, "idempotency-key": key }, body };
      assert.ok((await fetch(`${cluster.urls[0]}/v1/stream/${stream}`, init)).ok);
      assert.deepEqual(await call("append", { stream, records: [JSON.parse(body)], key }), [seq, seq + 1]);
      await assert.rejects(call("append", { stream, records: [{ to: "Köln" }], key }), { code: "key_reused" });
    }
  },

  async "a key matches its repeat in either client's spelling of the metadata"({ connect, cluster, stream }) {
    const call = await connect();
    for (const [seq, meta] of ['{"cost":0.00002}', '{"cost":2e-05}'].entries()) {
      const key = `key-${seq}`;
      const headers = { authorization: `Bearer ${cluster.token()}`, "content-type": "application/json", "freshet-create": "true" };
      const init = { method: "POST", headers: { ...headers, "idempotency-key": key, "freshet-meta": meta }, body: "1" };
      assert.ok((await fetch(`${cluster.urls[0]}/v1/stream/${stream}`, init)).ok);
      assert.deepEqual(await call("append", { stream, records: [1], key, meta: JSON.parse(meta) }), [seq, seq + 1]);
      await assert.rejects(call("append", { stream, records: [1], key, meta: { cost: 0.00003 } }), { code: "key_reused" });
    }
  },

  async "a tail resumes by its offset, which a restored cluster can refuse"({ connect, network, direct, stream }) {
    const call = await connect();
    await direct.append(stream, [1], { create: true, close: true });
    network.plan("/v1/tail", async (forward) => {
      const answer = await forward();
      return { ...answer, body: `${answer.body}`.replace('"closed":true', '"closed":false') };
    });
    assert.deepEqual(await call("tail", { streams: [stream] }), [1, "closed"]);
    assert.ok(network.calls("/v1/tail")[1].text.includes((await direct.info(stream)).nextOffset));
  },

  async "an appendAll that awaits its first value brings no erased stream back, and fills no later one"(rig) {
    const call = await rig.connect();
    for (const [existed, create, hasSuccessor] of [[true, true, false], [false, true, false], [true, false, true], [true, true, true]]) {
      const stream = `${rig.prefix}${existed}-${create}-${hasSuccessor}`;
      if (existed) await call("produce", { stream, value: "question", create: true });
      const give = await beginAppendAll(call, rig, { stream, create });
      await rig.direct.erase(stream);
      if (hasSuccessor) await rig.direct.create(stream);
      const refused = assert.rejects(give(["secret", "answer"]), { code: "not_found" });
      await Promise.all([refused, hasSuccessor && call("produce", { stream, value: "anew", create })]);
      const found = await values(rig.direct.read(stream)).catch((error) => error.code);
      assert.deepEqual(found, hasSuccessor ? ["anew"] : "not_found");
    }
  },

  async "an appendAll that awaits its first value goes on in a stream that is created meanwhile"(rig) {
    const { direct, stream } = rig;
    const call = await rig.connect();
    const produce = (value) => call("produce", { stream, value, create: true });
    await produce("of an earlier stream");
    await direct.delete(stream);
    const give = await beginAppendAll(call, rig, { stream, create: true });
    // The owner's logical time moves on.
    await direct.batch(range(30).map((number) => ({ create: { stream: stream + number } })));
    await produce("question");
    await give(["answer"]);
    assert.deepEqual(await values(direct.read(stream)), ["question", "answer"]);
  },

  async "an appendAll that awaits its first value creates its stream, and keeps that beyond its TTL"({ connect, direct, stream }) {
    const call = await connect();
    const ended = call("appendAll", { stream, create: true, ttlSeconds: 3 });
    let created;
    await until(async () => (created = await direct.info(stream).catch(() => {})));
    await sleep(4500);
    await Promise.all([call("give", { stream, values: ["late"] }), ended]);
    const { id, ttlSeconds, next } = await direct.info(stream);
    assert.deepEqual([id, ttlSeconds, next], [created.id, 3, 1]);
  },

  async "the creation by an appendAll that awaits its first value undoes no erasure"({ connect, network, direct, stream }) {
    const call = await connect();
    let isAnswered = false;
    network.plan('{"create":', (forward) => direct.erase(stream).then(forward).finally(() => (isAnswered = true)));
    const ended = assert.rejects(call("appendAll", { stream, create: true }), { code: "not_found" });
    await until(() => isAnswered);
    await Promise.all([call("give", { stream, values: ["secret"] }), ended]);
    await assert.rejects(direct.info(stream), { code: "not_found" });
  },

  async "an appendAll leaves out empty pieces of a text, and keeps an empty string of JSON"({ connect, direct, prefix }) {
    const call = await connect();
    const pieces = ["", "a", "", "b", ""];
    for (const [contentType, stored] of [["text/plain", ["a", "b"]], ["application/json", pieces]]) {
      await call("appendAll", { stream: prefix + contentType, values: pieces, create: true, contentType });
      assert.deepEqual((await values(direct.read(prefix + contentType))).map((it) => `${Buffer.from(it)}`), stored);
    }
  },

  async "a stream that stays unavailable ends alone, and the tail's others go on"({ connect, network, direct, stream, prefix }) {
    const call = await connect({ patienceMs: 200 });
    const away = `${prefix}away`;
    await direct.append(stream, [1], { create: true, close: true });
    network.broken.set(0, async (forward) => {
      const answer = await forward();
      const line = JSON.stringify({ stream: away, error: { code: "unavailable", message: "" } });
      return { ...answer, body: `${line}\n${answer.body}` };
    });
    assert.deepEqual(await call("tail", { streams: [away, stream] }), ["unavailable", 1, "closed"]);
  },

  async "the erasure of a prefix that fails after its first page does not say that nothing was done"(rig) {
    const { network, prefix, stream } = rig;
    const call = await rig.connect({ patienceMs: 0 });
    await rig.direct.create(stream);
    const withMorePages = async (forward) => {
      const answer = await forward();
      return { ...answer, body: JSON.stringify({ ...JSON.parse(answer.body), next_after: stream }) };
    };
    network.plan("prefix=", faults.none, withMorePages, faults.refuse);
    await assert.rejects(call("erasePrefix", { prefix }), { code: "unknown" });
    await assert.rejects(rig.direct.info(stream), { code: "not_found" });
  },
};

/** Starts an `appendAll`, and lets it look its stream up. Returns what gives it its values, and awaits its end. */
async function beginAppendAll(call, { network }, { stream, create }) {
  const lookedUp = new Promise((resolve) => network.plan(stream, (forward) => forward().finally(resolve)));
  const ended = call("appendAll", { stream, create });
  await Promise.race([lookedUp, ended, sleep(15_000, undefined, { ref: false })]);
  return (values) => Promise.all([call("give", { stream, values }), ended]);
}
