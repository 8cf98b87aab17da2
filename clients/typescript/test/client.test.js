// The client's calls against a real cluster, with faults put between the two.

import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Freshet } from "freshet-client";

import { range, startCluster, until, values } from "../../../testing/clients/rig.js";

/** Each fault is given `forward`, which sends the request to the node. */
const faults = {
  none: (forward) => forward(),
  refuse: async () => new Response("busy", { status: 429 }),
  loseRequest: async () => Promise.reject(new TypeError("fetch failed")),
  loseResponse: async (forward) => {
    await (await forward()).text();
    throw new TypeError("fetch failed");
  },
  cutResponse: async (forward) => new Response((await (await forward()).text()).slice(0, 9)),
  // A node holds an append for 2 s for its predecessor, and then refuses it.
  holdRequest: (forward) => sleep(2500).then(forward),
  noRoute: async () => new Response("no route", { status: 404 }),
  answer: (body) => async () => Response.json(body),
  lines:
    (...lines) =>
    async () =>
      new Response(lines.map((it) => `${JSON.stringify(it)}\n`).join("")),
};

/** The result or the line with which a node refuses an item or a stream. */
const refusal = (code) => ({ error: { code, message: code } });

const endAt = (next) => ({ next, next_offset: `${`${next}`.padStart(16, "0")}_${"0".repeat(16)}` });

const isLookUp = ({ body }) =>
  body?.includes("look_up") && JSON.parse(body).every((it) => it.look_up);

const cases = {
  async "an error names its request, whether an item or the whole call has failed"({ client }) {
    for (const fail of [() => client.append("absent", [1]), () => client.create("_freshet/x")]) {
      await assert.rejects(fail, { requestId: /^[\da-f]{16}$/, message: /\(request \w{16}\)$/ });
    }
  },

  async "a stream goes from its creation to its deletion"({ client }) {
    const name = "life/a b%?é#+";
    const created = await client.create(name, { ttlSeconds: 3600, retentionSeconds: 7200 });
    assert.equal(created.contentType, "application/json");
    assert.deepEqual([created.ttlSeconds, created.retentionSeconds], [3600, 7200]);
    await assert.rejects(client.create(name), { code: "exists" });

    // Half of an emoji is what a model's token can be.
    const records = [{ a: "\u2028\n" }, [1, 2], null, "\ud83d"];
    const producer = client.producer();
    assert.deepEqual(await Promise.all(records.map((it) => producer.append(name, it))), range(4));
    assert.deepEqual(await values(client.read(name)), records);
    assert.deepEqual(await values(client.read(name, { last: 1 })), records.slice(3));
    assert.deepEqual(await values(client.read(name, { since: new Date(4e12) })), []);

    await client.fork("life/fork", { source: name, before: 2 });
    await assert.rejects(client.fork("life/other", { source: "nothing" }), { code: "not_found" });
    await client.trim(name, { before: 1 });
    await assert.rejects(values(client.read(name, { from: 0 })), { code: "trimmed", first: 1 });
    await client.close(name);
    assert.deepEqual(await values(client.tail(name)), records.slice(1));
    await assert.rejects(producer.append(name, 5), { code: "closed", next: 4 });
    await client.delete(name);
    await client.delete(name);
    assert.deepEqual(await values(client.read("life/fork")), records.slice(0, 2));
    await assert.rejects(client.fork("life/late", { source: name }), { code: "gone" });
  },

  async "a saved offset reads, tails, forks and trims only its own stream"({ client }) {
    const name = "saved/s";
    const save = async () => {
      await client.producer({ create: true }).appendAll(name, [0, 1]);
      return (await client.read(name).next()).value.nextOffset;
    };
    const old = await save();
    await client.delete(name);
    const own = await save();
    const gone = { code: "not_found" };
    await assert.rejects(client.read(name, { from: old }).next(), gone);
    await assert.rejects(client.tail(name, { from: old }).next(), gone);
    await assert.rejects(client.fork("saved/fork", { source: name, before: old }), gone);
    await assert.rejects(client.trim(name, { before: old }), gone);

    const changes = [];
    for await (const change of client.feed(name, { live: false })) changes.push(change);
    const { id, nextOffset } = await client.info(name);
    assert.equal(changes.at(-1).nextOffset, nextOffset);
    assert.equal(changes.flatMap((it) => (it.id === id ? it.records : []))[0].nextOffset, own);
    assert.deepEqual(await values(client.read(name, { from: own })), [1]);
    await client.fork("saved/fork", { source: name, before: own });
    await client.trim(name, { before: own });
    assert.deepEqual(await values(client.read("saved/fork")), [0]);
    assert.deepEqual(await values(client.read(name)), [1]);
  },

  async "bytes and large records come back as they went in"({ client }) {
    const producer = client.producer({ create: true, contentType: "application/octet-stream" });
    const large = new Uint8Array(8 << 20).map((_, at) => at % 251);
    await producer.appendAll("bytes", ["é", large, large]);
    const [text, ...rest] = await values(client.read("bytes"));
    assert.deepEqual(text, new Uint8Array([0xc3, 0xa9]));
    assert.deepEqual(
      rest.map((it) => Buffer.compare(it, large)),
      [0, 0],
    );
  },

  async "headers stay with their record, and bad ones fail no other"({ client }) {
    const producer = () => client.producer({ create: true });
    const largest = { a: "é".repeat(8190) };
    const given = [{ type: 'pai"d', é: "" }, undefined, largest];
    const bad = [{ "": "a" }, { a: "\n" }, { a: 1 }, { a: "\ud83d" }, { a: `${largest.a}x` }];
    const appends = [...given, ...bad].map((headers) =>
      producer().append("headed", 1, { headers }),
    );
    appends.push(producer().append("headed", "x".repeat((8 << 20) - 2), { headers: { a: "b" } }));
    const results = (await Promise.allSettled(appends)).map((it) => it.reason?.code ?? it.value);
    assert.deepEqual(results, [0, 1, 2, ...Array(6).fill("invalid")]);

    await client.fork("headed/fork", { source: "headed" });
    await client.producer().appendAll("headed/fork", [1, 1], { headers: { a: "b" } });
    await client.close("headed/fork");
    const found = [];
    for await (const { headers } of client.tail("headed/fork")) found.push(headers);
    assert.deepEqual(found, [given[0], {}, largest, { a: "b" }, { a: "b" }]);
  },

  async "thousands of streams share a few calls, one tail and a listing"({ client, requests }) {
    const names = range(2500).map((number) => `many/${1000 + number}`);
    const producer = client.producer({ create: true });
    await Promise.all(names.map((name) => producer.append(name, name)));
    // Three calls look the names up, and three append.
    assert.equal(requests.length, 6);

    const unseen = new Set(names);
    for await (const { stream, value } of client.tail(names)) {
      assert.ok(stream === value && unseen.delete(stream));
      if (unseen.size === 0) break;
    }
    const listed = [];
    for await (const stream of client.list("many/")) listed.push(stream.name);
    assert.deepEqual(listed, names);
  },

  async "a producer stores each record once and in order through every fault"({ client, plan }) {
    const { none, refuse, loseRequest, loseResponse, cutResponse, holdRequest } = faults;
    await Promise.all([client.create("faulty/a"), client.create("faulty/b")]);
    plan.push(holdRequest, none, loseResponse, refuse, none, loseRequest, cutResponse);
    plan.push(none, none, loseResponse, loseResponse, refuse);
    const producer = client.producer({ lingerMs: 1 });
    const receipts = [];
    for (const number of range(100)) {
      receipts.push(producer.append("faulty/a", number), producer.append("faulty/b", number));
      await sleep(3);
    }
    const numbers = await Promise.all(receipts);
    assert.deepEqual(plan, []);
    assert.deepEqual(
      numbers,
      range(200).map((place) => place >> 1),
    );
    assert.deepEqual(await values(client.read("faulty/a")), range(100));
    assert.deepEqual(await values(client.read("faulty/b")), range(100));
  },

  async "one record's mistake fails no other stream"({ client }) {
    await client.create("mistakes/good");
    const producer = client.producer();
    const outcomes = await Promise.allSettled([
      producer.append("mistakes//bad", 1),
      producer.append("mistakes/undefined", undefined),
      producer.append("mistakes/large", "x".repeat(8 << 20)),
      producer.append("mistakes/missing", 1),
      producer.append("mistakes/good", 1),
    ]);
    const results = outcomes.map((it) => it.reason?.code ?? it.value);
    assert.deepEqual(results, ["invalid", "invalid", "invalid", "not_found", 0]);
  },

  async "a failure says whether the record may be stored"({ client, connect, plan }) {
    await client.create("doubt");
    const impatient = connect({ patienceMs: 100 });
    plan.push(...Array(50).fill(faults.refuse));
    await assert.rejects(impatient.producer().append("doubt", 1), { code: "overloaded" });
    plan.unshift(faults.loseResponse);
    await assert.rejects(impatient.producer().append("doubt", 2), { code: "unknown" });
  },

  async "appendAll stores nothing after a record that has failed"({ client, plan }) {
    await client.create("halted");
    plan.push(faults.none, async () => new Response("no", { status: 403 }));
    async function* slowly() {
      yield 0;
      // The next record must not share the first one's call, however long the look-up takes.
      await until(() => plan.length < 2);
      for (let number = 1; ; number++) yield await sleep(number < 2 ? 50 : 500, number);
    }
    await assert.rejects(client.producer().appendAll("halted", slowly()), { code: "forbidden" });
    assert.deepEqual(await values(client.read("halted")), [0]);
  },

  async "appendAll brings no deleted stream back, and goes on in no later one"({ client }) {
    for (const [create, successor] of [
      [true, "none"],
      [false, "another's"],
      [true, "queued before"],
      [true, "queued behind"],
    ]) {
      const stream = `cleared/${successor}`;
      const producer = client.producer({ create });
      await client.create(stream);
      let later;
      async function* interrupted() {
        yield "old";
        await producer.flush();
        await client.delete(stream);
        if (successor === "another's") await client.create(stream);
        if (successor === "queued before") later = producer.append(stream, "new");
        yield "old";
        if (successor === "queued behind") later = producer.append(stream, "new");
      }
      await assert.rejects(producer.appendAll(stream, interrupted()), { code: "not_found" });
      await later;
      const found = await values(client.read(stream)).catch((error) => error.code);
      assert.deepEqual(found, successor === "none" ? "not_found" : later ? ["new"] : []);
    }
  },

  async "appendAll brings no stream back if a value comes during its look-up"({ client, connect }) {
    let isDeleted = false;
    let isLookingUp = false;
    let isQueued = false;
    const holding = async (url, init) => {
      if (isDeleted && isLookUp(init)) await until(() => (isLookingUp = true) && isQueued);
      return fetch(url, init);
    };
    const producer = connect({ fetch: holding }).producer({ create: true, maxInFlight: 1 });
    async function* interrupted() {
      yield "old";
      await producer.flush();
      await client.delete("emptied/a");
      isDeleted = true;
      yield "old";
      await until(() => isLookingUp);
      yield "old";
      isQueued = true;
    }
    await assert.rejects(producer.appendAll("emptied/a", interrupted()), { code: "not_found" });
    // With one call in flight, this goes behind whatever else the producer sends.
    await producer.append("emptied/b", 1);
    await assert.rejects(client.info("emptied/a"), { code: "not_found" });
  },

  async "calls that wait their turn at a silent node end with their patience"({ connect }) {
    let sent = 0;
    const silent = () => sleep(1100, sent++).then(faults.loseRequest);
    const client = connect({ fetch: silent, patienceMs: 100 });
    const codes = range(200).map(() => client.create("silent").catch((error) => error.code));
    const signal = AbortSignal.timeout(1);
    await assert.rejects(values(client.read("silent", { signal })), { name: "TimeoutError" });
    const expected = range(200).map((place) => (place < 64 ? "unknown" : "unavailable"));
    assert.deepEqual([await Promise.all(codes), sent], [expected, 64]);
  },

  async "calls wait their turn beyond their patience while others succeed"({ connect }) {
    const slow = () => sleep(100).then(faults.answer([{ found: { next: 0 } }]));
    const client = connect({ fetch: slow, patienceMs: 0 });
    await Promise.all(range(64 * 15).map(() => client.info("slow")));
  },

  async "a call that waits is sent if the one before it has only just succeeded"({ connect }) {
    const slow = () => sleep(1100).then(faults.answer([{ found: { next: 0 } }]));
    const client = connect({ fetch: slow, patienceMs: 0 });
    await Promise.all(range(65).map(() => client.info("slow")));
  },

  async "a full buffer holds the writer back"({ client, plan }) {
    const { promise: released, resolve: release } = deferred();
    plan.push((forward) => released.then(forward));
    let taken = 0;
    function* counted() {
      while (taken < 30) yield taken++;
    }
    const stored = client
      .producer({ create: true, bufferBytes: 10_000 })
      .appendAll("full", counted());
    await until(() => plan.length === 0);
    assert.equal(taken, 11);
    release();
    await stored;
    assert.deepEqual(await values(client.read("full")), range(30));
  },

  async "a change in doubt stays unknown, and is never sent again"({ client, plan, requests }) {
    await client.create("doomed");
    const close = () => client.close("doomed");
    const trim = () => client.trim("doomed", { before: 0 });
    // A request that seems lost may still arrive, whatever state the stream is in now.
    for (const change of [close, trim, () => client.delete("doomed")]) {
      for (const fault of [faults.loseRequest, faults.loseRequest, faults.loseResponse]) {
        plan.push(fault);
        await assert.rejects(change(), { code: "unknown" });
      }
    }
    assert.equal(requests.filter((body) => /close|trim|delete/.test(body)).length, 9);
    await assert.rejects(client.info("doomed"), { code: "not_found" });
  },

  async "one stream's end leaves the others of a tail going"({ client }) {
    await client.producer({ create: true }).appendAll("ends/open", [0, 1]);
    const ends = [];
    const onEnd = (stream, error) => {
      ends.push([stream, error?.code]);
      if (error) client.close("ends/open");
    };
    const sources = ["ends/missing", { stream: "ends/open", from: 1 }];
    assert.deepEqual(await values(client.tail(sources, { onEnd })), [1]);
    assert.deepEqual(ends, [
      ["ends/missing", "not_found"],
      ["ends/open", undefined],
    ]);
    await assert.rejects(values(client.tail("ends/missing")), { code: "not_found" });
  },

  async "a tail does not resume in a later stream of the same name"({ client, connect, plan }) {
    const producer = client.producer({ create: true });
    await producer.append("reborn", "old");
    const firstLineOnly = async (forward) => {
      const { value } = await (await forward()).body.getReader().read();
      return new Response(value);
    };
    plan.push(firstLineOnly);
    const tail = connect().tail("reborn");
    assert.equal((await tail.next()).value.value, "old");
    await client.delete("reborn");
    await producer.appendAll("reborn", ["new", "newer"]);
    await assert.rejects(tail.next(), { code: "not_found" });
  },

  async "a later stream of one name does not end a tail of others"({ client, plan }) {
    const page = { first: 0, ...endAt(1), timestamps_ms: [0], closed: false };
    const line = (stream, id, closed = false) =>
      `${JSON.stringify({ stream, read: { ...page, id, records: [id], closed } })}\n`;
    const later = line("a", "later") + line("a", "later") + line("b", "other", true);
    plan.push(...[line("a", "first"), later].map((body) => async () => new Response(body)));
    const ends = [];
    const onEnd = (stream, error) => ends.push(`${stream} ${error?.code}`);
    assert.deepEqual(await values(client.tail(["a", "b"], { onEnd })), ["first", "other"]);
    assert.deepEqual(ends, ["a not_found", "b undefined"]);
  },

  async "a tail that resumes before a stream's first line skips nothing"({ client, plan }) {
    const producer = client.producer({ create: true });
    await Promise.all([producer.append("last/a", "a"), producer.append("last/b", 0)]);
    const read = {
      id: "1.0",
      first: 0,
      ...endAt(1),
      records: ["a"],
      timestamps_ms: [0],
      closed: true,
    };
    // A node waits this long for a start, before it gives the records of other streams.
    plan.push(async (forward) => {
      const { headers } = await forward();
      await sleep(1000);
      return new Response(`${JSON.stringify({ stream: "last/a", read })}\n`, { headers });
    });
    const tail = client.tail(["last/a", "last/b"], { last: 1 });
    assert.equal((await tail.next()).value.value, "a");
    await producer.appendAll("last/b", [1, 2]);
    await client.close("last/b");
    assert.deepEqual(await values(tail), [0, 1, 2]);
  },

  async "a tail that resumes gives no record from before its time"({ client, plan }) {
    const { id } = await client.create("early");
    await client.producer().append("early", 1);
    await client.close("early");
    const read = { id, first: 0, ...endAt(0), records: [], timestamps_ms: [], closed: false };
    plan.push(async () => new Response(`${JSON.stringify({ stream: "early", read })}\n`));
    assert.deepEqual(await values(client.tail("early", { since: new Date(4e12) })), []);
  },

  async "each record of a page has the offset that its own append gave"({ client, plan }) {
    const offset = (seq, owner) => `${seq}`.padStart(16, "0") + `_31415926535${owner}0000`;
    const read = {
      id: "1.0",
      first: 0,
      next: 4,
      next_offset: offset(4, 3),
      earlier_offsets: [offset(0, 1), offset(2, 2)],
      records: range(4),
      timestamps_ms: range(4),
    };
    plan.push(async () => Response.json([{ read }]));
    const { firstOffset, records } = await client.page("salted");
    assert.deepEqual(
      [firstOffset, ...records.map((it) => it.nextOffset)],
      [1, 2, 2, 3, 3].map((owner, seq) => offset(seq, owner)),
    );
  },

  async "a waiting tail ends with its signal"({ client }) {
    await client.create("quiet");
    const signal = AbortSignal.timeout(300);
    await assert.rejects(values(client.tail("quiet", { signal })), { name: "TimeoutError" });
  },

  async "tokens are renewed under a tail and a producer"({ cluster, connect }) {
    let calls = 0;
    const token = async () => {
      if (++calls === 2) throw new Error("the application's server is away");
      return cluster.token({ seconds: 2 });
    };
    const client = connect({ token });
    await client.create("renewed");
    const read = values(client.tail("renewed"));
    const producer = client.producer();
    let count = 0;
    while (calls < 4) await producer.append("renewed", count++);
    await client.close("renewed");
    assert.deepEqual(await read, range(count));
  },

  async "a new token that expires on its way is replaced too"({ cluster, connect }) {
    const tokens = [-5, -5, 60].map((seconds) => cluster.token({ seconds }));
    await connect({ token: () => tokens.shift() }).create("renewed twice");
  },

  async "a refused token is an error, however large the request"({ cluster, connect }) {
    const large = "x".repeat(7 << 20);
    const lookedUp = faults.answer([{ looked_up: { last_deletion: "0.0" } }]);
    const expired = connect({
      token: () => cluster.token({ seconds: -5 }),
      fetch: (url, init) => (isLookUp(init) ? lookedUp() : fetch(url, init)),
    });
    await assert.rejects(expired.producer().append("any", large), { code: "unauthorized" });
    const narrow = connect({ token: cluster.token({ read: ["mine/"] }) });
    await assert.rejects(values(narrow.tail("yours")), { code: "forbidden" });
  },

  async "every flush that covers a failed record rejects"({ client }) {
    const producer = client.producer();
    const ignore = () => {};
    producer.append("unflushable", 1).catch(ignore);
    const flushes = [producer.flush(), producer.flush()];
    await Promise.all(flushes.map((flush) => assert.rejects(flush, { code: "not_found" })));
    const later = client.producer();
    await later.flush();
    await later.append("unflushable", 1).catch(ignore);
    await assert.rejects(later.flush(), { code: "not_found" });
  },

  async "a producer creates its stream through every fault"({ client, plan }) {
    const { none, refuse, loseRequest, loseResponse, cutResponse } = faults;
    const each = [refuse, loseRequest, loseResponse, cutResponse, none];
    plan.push(...each, ...each);
    await client.producer({ create: true }).appendAll("faulty/new", [1, 2]);
    assert.deepEqual([plan, await values(client.read("faulty/new"))], [[], [1, 2]]);
  },

  async "a flush rejects for a record that was refused before it was queued"({ client }) {
    for (const [stream, value] of [
      ["", 1],
      ["unencodable", { toJSON: assert.fail }],
    ]) {
      const producer = client.producer();
      producer.append(stream, value).catch(() => {});
      await assert.rejects(producer.flush(), { code: "invalid" });
    }
  },

  async "a flush rejects for its caller's record, though another's has reported it"({ client }) {
    const producer = client.producer();
    producer.append("unflushable", 1).catch(() => {});
    const flushOfAnotherCaller = new Promise((resolve) =>
      setTimeout(() => resolve(producer.flush())),
    );
    await assert.rejects(flushOfAnotherCaller, { code: "not_found" });
    await assert.rejects(producer.flush(), { code: "not_found" });
  },

  async "a producer stores nothing behind a failed record, and a new one may"({ client, plan }) {
    const forbid = async () => new Response("no", { status: 403 });
    for (const [code, value] of [
      ["forbidden", 1],
      ["invalid", undefined],
    ]) {
      const [stream, other] = [`gap/${code}`, `gapless/${code}`];
      await Promise.all([client.create(stream), client.create(other)]);
      const producer = client.producer();
      await producer.append(stream, 0);
      if (code === "forbidden") plan.push(forbid);
      await assert.rejects(producer.append(stream, value), { code });
      await assert.rejects(producer.append(stream, 2), { code: "halted" });
      await assert.rejects(producer.flush(), { code });
      await assert.rejects(producer.appendAll(stream, [3]), { code: "halted" });
      assert.equal(await producer.append(other, 0), 0);
      await client.producer().append(stream, 1);
      assert.deepEqual(await values(client.read(stream)), [0, 1]);
    }
  },

  async "producers with the same options share their calls and their ID"({ client, requests }) {
    const append = (number) => client.producer({ create: true }).append("handles", number);
    assert.deepEqual(await Promise.all(range(1000).map(append)), range(1000));
    await append(1000);
    assert.equal(requests.length, 3);
    assert.equal(new Set(requests.join().match(/"id":"[^"]+"/g)).size, 1);
  },

  async "in a serverless runtime a producer draws nothing at start-up, and shares no call"({
    client,
    requests,
  }) {
    const random = mock.method(crypto, "getRandomValues");
    globalThis.EdgeRuntime = "edge-runtime";
    const producers = range(2).map(() => client.producer({ create: true }));
    delete globalThis.EdgeRuntime;
    random.mock.restore();
    assert.equal(random.mock.callCount(), 0);
    await Promise.all(producers.map((producer, nth) => producer.append(`edge/${nth}`, 1)));
    assert.equal(requests.length, 4);
  },

  async "where fetch resends by itself, a second copy's refusal brings no erased stream back"({
    client,
    connect,
    plan,
  }) {
    globalThis.document = {};
    const producer = client.producer({ create: true });
    delete globalThis.document;
    await producer.append("resent", "earlier");
    plan.push(async (forward) => {
      await (await forward()).text();
      await connect().erase("resent");
      return forward();
    });
    await assert.rejects(producer.append("resent", "secret"), { code: "not_found" });
    await assert.rejects(client.info("resent"), { code: "not_found" });
  },

  async "a read keeps its range and its limit over many pages, in both directions"({ client }) {
    const padding = "x".repeat(300_000);
    await client.producer({ create: true }).appendAll(
      "paged",
      range(20).map((seq) => [seq, padding]),
    );
    for (const [options, expected] of [
      [{ from: 2, limit: 11 }, range(13).slice(2)],
      [{ last: 9, before: 15 }, range(15).slice(6)],
      [{ backwards: true, from: 3, before: 18 }, range(18).slice(3).reverse()],
      [{ backwards: true, last: 12 }, range(20).slice(8).reverse()],
      [{ backwards: true, until: new Date(4e12), limit: 9 }, range(20).slice(11).reverse()],
      [{ until: new Date(0) }, []],
    ]) {
      assert.deepEqual(
        (await values(client.read("paged", options))).map(([seq]) => seq),
        expected,
      );
    }
    const pages = await client.batch(
      range(100).map(() => ({ read: { stream: "paged", from: 20 } })),
    );
    assert.ok(pages.every(({ more, records }) => more === false && records.length === 0));
  },

  async "a claim creates a stream, and takes any stream's content type"({ client }) {
    const first = await client.claim("claimed", {
      create: true,
      contentType: "text/plain",
      ttlSeconds: 60,
    });
    await first.appendAll(["a", "b"]);
    const second = await client.claim("claimed", { create: true });
    assert.deepEqual(
      [second.info.next, second.info.ttlSeconds, await second.append("c")],
      [2, 60, 2],
    );
    await assert.rejects(first.append("x"), { code: "stale_producer", epoch: second.epoch });
    await assert.rejects(first.append("y"), { code: "halted" });
    assert.equal(await client.producer({ contentType: "text/plain" }).append("claimed", "d"), 3);
  },

  async "numbers come back exactly, and what JSON cannot hold is refused"({ cluster, client }) {
    const headers = {
      authorization: `Bearer ${cluster.token()}`,
      "content-type": "application/json",
    };
    const nested = `${"[".repeat(100_000)}1790000000000000001${"]".repeat(100_000)}`;
    const body = `[${nested}, {"order": 1790000000000000001}]`;
    await fetch(`${cluster.urls[0]}/v1/stream/numbers/a`, { method: "PUT", headers, body });
    const records = [
      [2n ** 64n - 1n, -(2n ** 53n), Number.MAX_SAFE_INTEGER, 2 ** 60, 1e300, 0.1234567890123456],
      { '\\":1790000000000000001': '",1790000000000000001\\', none: null, empty: {} },
      1790000000000000000n,
    ];
    await client.producer().appendAll("numbers/a", records);
    const opaque = [new Error("e"), new ArrayBuffer(1), /a/, Promise.resolve(1), new Date(NaN)];
    const holders = opaque.map((part) => ({ part }));
    for (const lossy of [NaN, { a: Infinity }, [new Map([[1, 2]])], new Set([1]), ...holders]) {
      await assert.rejects(client.producer().append("numbers/a", lossy), { code: "invalid" });
    }
    await client.close("numbers/a");
    const fed = [];
    for await (const change of client.feed("numbers/", { live: false }))
      fed.push(...change.records);
    for (const found of [client.read("numbers/a"), client.tail("numbers/a"), fed]) {
      assert.deepEqual((await values(found)).slice(1), [
        { order: 1790000000000000001n },
        ...records,
      ]);
    }
  },

  async "text that is cut inside a character is stored whole, or refused"({ client }) {
    const producer = () => client.producer({ create: true, contentType: "text/plain" });
    await producer().appendAll("halves", [..."a🎉🎉b".split(""), ..."c🎉d".match(/../g)]);
    await assert.rejects(producer().append("halves", "\ud83c"), { code: "invalid" });
    for (const broken of [["\ud83c"], ["\udf89"], ["\ud83c", "a"], ["\ud83c", Uint8Array.of(1)]]) {
      await assert.rejects(producer().appendAll("halves", broken), { code: "invalid" });
    }
    assert.equal(`${Buffer.concat(await values(client.read("halves")))}`, "a🎉🎉bc🎉d");
  },

  async "the time for which the program is frozen takes none of a call's patience"({
    client,
    plan,
  }) {
    const now = performance.now.bind(performance);
    let frozenMs = 0;
    const clock = mock.method(performance, "now", () => now() + frozenMs);
    plan.push(() => faults.loseRequest((frozenMs = 600_000)));
    const stored = client.producer({ create: true }).append("thawed", 1);
    assert.equal(await stored.finally(() => clock.mock.restore()), 0);
  },

  async "forgotten deletions fail a feed, unless it has a handler"({ client, plan }) {
    const warning = { code: "deletions_forgotten", message: "too old" };
    plan.push(...Array(2).fill(faults.lines({ warning }, { position: "end", up_to_date: true })));
    const events = [];
    const options = { live: false, onPosition: (position) => events.push(position) };
    await assert.rejects(values(client.feed("", options)), { code: "deletions_forgotten" });
    const onDeletionsForgotten = async () => events.push(await sleep(1, "compared"));
    await values(client.feed("", { ...options, onDeletionsForgotten }));
    assert.deepEqual(events, ["compared", "end"]);
  },

  async "a feed fails if a new record has the number of one that it has given"({ client, plan }) {
    const fields = { stream: "a", id: "1.0", first: 0, ...endAt(1), records: [1] };
    const at = (time) => ({ change: { ...fields, timestamps_ms: [time] } });
    plan.push(faults.lines(at(5), at(5), at(6), { position: "end", up_to_date: true }));
    await assert.rejects(values(client.feed("", { live: false })), { code: "rolled_back" });
  },

  async "a feed fails if a deleted stream comes back with other records"({ client, plan }) {
    const fields = { stream: "a", id: "1.0", first: 0, ...endAt(1), records: [1] };
    const at = (time) => ({ change: { ...fields, timestamps_ms: [time] } });
    const deletion = { change: { stream: "a", id: "1.0", next: 0, deleted: true } };
    const end = { position: "end", up_to_date: true };
    plan.push(faults.lines(at(5), deletion, at(5), end), faults.lines(at(5), deletion, at(6), end));
    const changes = [];
    for await (const change of client.feed("", { live: false })) changes.push(change);
    assert.equal(changes.length, 2);
    await assert.rejects(values(client.feed("", { live: false })), { code: "rolled_back" });
  },

  async "a feed gives a stream again once for each deletion that is undone"({ client, plan }) {
    const write = {
      stream: "a",
      id: "1.0",
      first: 0,
      ...endAt(1),
      records: [1],
      timestamps_ms: [5],
    };
    const back = (time) => ({ change: { ...write, undeleted_ms: time } });
    const deletion = { change: { stream: "a", id: "1.0", next: 0, deleted: true } };
    const lines = [{ change: write }, deletion, back(7), back(7), deletion, back(7), back(9)];
    plan.push(faults.lines(...lines, { position: "end", up_to_date: true }));
    const given = [];
    for await (const it of client.feed("", { live: false })) {
      given.push(it.deleted ? "deleted" : [it.undeletedMs, it.records.length]);
    }
    assert.deepEqual(given, [[undefined, 1], "deleted", [7, 1], "deleted", [7, 1], [9, 1]]);
  },

  async "a feed fails if a deleted stream comes back and grows"({ client, plan }) {
    await client.create("undeleted");
    const { id } = await client.info("undeleted");
    const record = (first, time) => ({
      change: {
        stream: "undeleted",
        id,
        first,
        ...endAt(first + 1),
        records: [1],
        timestamps_ms: [time],
      },
    });
    const deletion = { change: { stream: "undeleted", id, next: 0, deleted: true } };
    const end = { position: "end", up_to_date: true };
    plan.push(faults.lines(record(0, 5), deletion, record(1, Date.now()), end));
    await assert.rejects(values(client.feed("", { live: false })), { code: "rolled_back" });
    await client.delete("undeleted");
    plan.push(faults.lines(record(0, 5), deletion, record(1, 6), end));
    assert.equal((await values(client.feed("", { live: false }))).length, 2);
  },

  async "a feed gives metadata, but repeats none of a stream that has gone"({ client, plan }) {
    const stream = "titled/1";
    const titled = (id, title) => ({ metadata: { stream, id, meta: { title } } });
    const deletion = { change: { stream, id: "0.0", next: 0, deleted: true } };
    const creation = { change: { stream, id: "1.0", ...endAt(0) } };
    const lines = [deletion, titled("0.0", "Old"), creation, titled("0.1", "Old")];
    plan.push(faults.lines(...lines, titled("1.0", "Trip"), { position: "end", up_to_date: true }));
    const given = [];
    const onMeta = async (change) => given.push(await sleep(1, change));
    await values(client.feed("titled/", { live: false, onMeta }));
    assert.deepEqual(given, [titled("1.0", "Trip").metadata]);

    const { id } = await client.create(stream, { meta: { title: "Real" } });
    await values(client.feed("titled/", { live: false, keys: true, onMeta }));
    assert.deepEqual(given.at(-1), { stream, id, meta: { title: "Real" } });
  },

  async "a proxy's answer is never taken for a node's"({ connect, plan }) {
    const client = connect({ patienceMs: 0 });
    await client.create("proxied");
    plan.push(faults.noRoute);
    await assert.rejects(client.delete("proxied"), { code: "unavailable" });
    plan.push(faults.answer([{ status: "ok" }]));
    await assert.rejects(client.delete("proxied"), { code: "unknown" });
    plan.push(faults.noRoute, faults.answer({}));
    for (const code of ["unavailable", "unknown"]) {
      await assert.rejects(client.fork("proxied/fork", { source: "proxied" }), { code });
    }
  },

  async "a record in doubt is unknown, whatever refuses its retry"({ client, plan }) {
    await client.create("doubted");
    for (const code of ["damaged", "store_full", "stale_producer", "not_found"]) {
      plan.push(faults.loseResponse, faults.answer([refusal(code)]));
      await assert.rejects(client.producer().append("doubted", 1), { code: "unknown" });
    }
  },

  async "a retry does not bring back a stream that was deleted"({
    client,
    connect,
    requests,
    plan,
  }) {
    const deleteAfterTheRecord = async (forward) => {
      if (!requests.at(-1).includes("secret")) return forward();
      await (await forward()).text();
      plan.length = 0;
      await connect().delete("erased");
      throw new TypeError("fetch failed");
    };
    plan.push(deleteAfterTheRecord, deleteAfterTheRecord);
    const stored = client.producer({ create: true }).append("erased", "secret");
    await assert.rejects(stored, { code: "unknown" });
    await assert.rejects(client.info("erased"), { code: "not_found" });
  },

  async "a retry puts no deleted record in a later stream of the name"({ client, connect, plan }) {
    await client.create("reused");
    plan.push(async (forward) => {
      await (await forward()).text();
      await client.delete("reused");
      await client.create("reused");
      throw new TypeError("fetch failed");
    });
    await Promise.allSettled([connect().producer().append("reused", "secret")]);
    assert.deepEqual(await values(client.read("reused")), []);
  },

  async "a producer stores once through every fault, though its name has been deleted"({
    client,
    connect,
  }) {
    await client.create("faulty/again");
    await client.delete("faulty/again");
    await client.create("faulty/again");
    const { none, refuse, loseRequest, loseResponse, cutResponse } = faults;
    const each = [refuse, loseRequest, loseResponse, cutResponse, none];
    const plan = [...each, ...each];
    const faulty = (url, init) => plan.shift()(() => fetch(url, init));
    await connect({ fetch: faulty }).producer().appendAll("faulty/again", [1, 2]);
    assert.deepEqual([plan, await values(client.read("faulty/again"))], [[], [1, 2]]);
  },

  async "a late copy of a creation brings no deleted stream back"({ client, plan }) {
    await client.create("late/source");
    const create = () => client.create("late/doomed");
    const fork = () => client.fork("late/doomed", { source: "late/source" });
    const produce = () => client.producer({ create: true }).append("late/doomed", 1);
    for (const creation of [create, fork, produce, create]) {
      const copies = await copiesOfRequests(plan, creation);
      await client.delete("late/doomed");
      for (const deliver of copies) await (await deliver(null)).text();
      await assert.rejects(client.info("late/doomed"), { code: "not_found" });
    }
  },

  async "a copy of a close, a trim or a deletion harms no later stream"({ client, connect }) {
    const copies = [];
    const copying = (url, init) => {
      copies.push(() => fetch(url, { ...init, signal: null }));
      return fetch(url, init);
    };
    // The first deletion finds no stream.
    for (const change of ["delete", "close", "trim", "delete"]) {
      await connect({ fetch: copying })[change](
        "late/spared",
        change === "trim" ? { before: 1 } : {},
      );
      await client.delete("late/spared");
      await client.producer({ create: true }).append("late/spared", 1);
      for (const deliver of copies.splice(0)) await (await deliver()).text();
      const { first, closed } = await client.info("late/spared");
      assert.deepEqual([first, closed], [0, false]);
    }
  },

  async "a token that may only trim or only delete can do so"({ cluster, client, connect }) {
    await client.create("removed");
    const only = (right) =>
      connect({ token: cluster.token({ read: [], write: [], [right]: ["removed"] }) });
    await only("trim").trim("removed", { before: 0 });
    await assert.rejects(only("trim").delete("removed"), { code: "forbidden" });
    await only("delete").delete("removed");
    await assert.rejects(client.info("removed"), { code: "not_found" });
  },

  async "a creation ends within its patience though its name is deleted again and again"({
    client,
    connect,
    plan,
  }) {
    await client.create("churned/source");
    const other = connect({ fetch });
    const churn = async (forward) => {
      await other.create("churned/name");
      await other.delete("churned/name");
      return forward();
    };
    const impatient = connect({ patienceMs: 0 });
    const create = () => impatient.create("churned/name");
    const fork = () => impatient.fork("churned/name", { source: "churned/source" });
    for (const creation of [create, fork]) {
      plan.push(churn, churn);
      await assert.rejects(creation(), { code: "unavailable" });
      // To learn of one deletion takes no patience.
      await creation();
      await other.delete("churned/name");
    }
  },

  async "a producer that creates puts no deleted record in a later stream"({
    client,
    connect,
    plan,
  }) {
    const produce = () => connect().producer({ create: true }).append("late/reused", "secret");
    // The producer creates the first stream, and finds the second.
    for (const _ of range(2)) {
      const copies = await copiesOfRequests(plan, produce);
      await client.delete("late/reused");
      await client.create("late/reused");
      for (const deliver of copies) await (await deliver(null)).text();
      assert.deepEqual(await values(client.read("late/reused")), []);
    }
  },

  async "a token that may only append is enough for a producer that creates"({
    cluster,
    client,
    connect,
  }) {
    const token = cluster.token({ read: [], write: [], append: ["devices/"] });
    const narrow = connect({ token });
    await client.create("devices/old", { retentionSeconds: 3600 });
    const producer = narrow.producer({ create: true });
    assert.equal(await producer.append("devices/old", 1), 0);
    assert.equal(await producer.append("devices/new", 1), 0);
    assert.equal(await producer.append("devices/new", 2), 1);
    assert.equal(await narrow.producer().append("devices/new", 3), 2);
    for (const life of [{ ttlSeconds: 60 }, { retentionSeconds: 60 }]) {
      const stored = narrow.producer({ create: true, ...life }).append("devices/brief", 1);
      await assert.rejects(stored, { code: "forbidden" });
    }
    await assert.rejects(client.info("devices/brief"), { code: "not_found" });
  },

  async "calls, tails and feeds leave a node that is cut off"({ cluster, client, connect }) {
    await client.producer({ create: true }).append("leaving/a", 1);
    await client.close("leaving/a");
    const cutOff = async (url, init) => {
      if (!url.startsWith("http://cut-off")) return fetch(url, init);
      const line = JSON.stringify({ stream: "leaving/a", ...refusal("unavailable") });
      return url.endsWith("batch")
        ? Response.json([refusal("unavailable")])
        : new Response(`${line}\n`);
    };
    const url = ["http://cut-off", ...cluster.urls];
    const fresh = () => connect({ url, fetch: cutOff, patienceMs: 10_000 });
    await fresh().info("leaving/a");
    assert.deepEqual(await values(fresh().tail("leaving/a")), [1]);
    assert.notDeepEqual(await values(fresh().feed("leaving/", { live: false })), []);
  },

  async "a tail or a feed that only repeats itself ends within its patience"({ connect }) {
    const page = {
      id: "1.0",
      first: 0,
      ...endAt(0),
      records: [],
      timestamps_ms: [],
      closed: false,
    };
    const repeating = (line) => {
      const lines = [line, { stream: "b", ...refusal("unavailable") }];
      const fetch = async () => new Response(lines.map((it) => `${JSON.stringify(it)}\n`).join(""));
      return connect({ fetch, patienceMs: 100 });
    };
    const options = { signal: AbortSignal.timeout(20_000) };
    const tail = repeating({ stream: "a", read: page }).tail(["a", "b"], options);
    await assert.rejects(values(tail), { code: "unavailable" });
    const feed = repeating({ position: "same" }).feed("", options);
    await assert.rejects(values(feed), { code: "unavailable" });
  },

  async "a feed repeats nothing of a name that has been used twice"({ connect, plan }) {
    const change = (id, deleted) => ({ change: { stream: "twice", id, next: 1, deleted } });
    const changes = [change("1.0", false), change("1.0", true), change("1.1", false)];
    const answer = (lines) => async () =>
      new Response(lines.map((it) => `${JSON.stringify(it)}\n`).join(""));
    plan.push(answer(changes), answer([...changes, { position: "end", up_to_date: true }]));
    assert.equal((await values(connect().feed("twice", { live: false }))).length, 3);
  },

  async "a feed that goes back to an earlier stream of a name ends on the live one"({
    connect,
    plan,
  }) {
    const change = (id, deleted) => ({ change: { stream: "twice", id, next: 1, deleted } });
    const answer =
      (...lines) =>
      async () =>
        new Response(lines.map((it) => `${JSON.stringify(it)}\n`).join(""));
    const live = change("1.1", false);
    plan.push(
      answer(live),
      answer(change("1.0", true), live, { position: "end", up_to_date: true }),
    );
    const ids = [];
    for await (const { id } of connect().feed("twice", { live: false })) ids.push(id);
    assert.equal(ids.at(-1), "1.1");
  },

  async "a record with a key that the node's parser reserves is like any other"({ client }) {
    const odd = { "$serde_json::private::RawValue": "1" };
    const records = [1, odd, { note: [odd] }];
    const producer = client.producer({ create: true });
    await producer.appendAll("reserved/a", records, { headers: odd });
    assert.deepEqual(await values(client.read("reserved/a")), records);
    const fed = [];
    for await (const change of client.feed("reserved/", { live: false }))
      fed.push(...change.records);
    assert.deepEqual(await values(fed), records);
  },

  async "a token function that gives nothing or a word for a while is retried"({
    cluster,
    connect,
  }) {
    for (const body of ["", "Error"]) {
      const answers = [...range(10).map(() => body), cluster.token()];
      await connect({ token: () => answers.shift() }).create("after no token");
    }
  },

  async "a record that is refused by itself fails no other stream's"({ cluster, connect }) {
    const token = cluster.token({ read: ["own/"], write: ["own/"] });
    const producer = connect({ token }).producer({ create: true });
    const appends = ["own/a", "foreign/a"].map((stream) => producer.append(stream, 1));
    const [own, foreign] = await Promise.allSettled(appends);
    assert.equal(foreign.reason.code, "forbidden");
    assert.equal(own.value, 0);
  },

  async "a record stays in doubt when its stream is sent apart"({ client, plan }) {
    const streams = ["apart/a", "apart/b"];
    await Promise.all(streams.map((stream) => client.create(stream)));
    const forbid = async () => new Response("no", { status: 403 });
    plan.push(faults.loseResponse, forbid, forbid, forbid);
    const producer = client.producer();
    const results = await Promise.allSettled(streams.map((stream) => producer.append(stream, 1)));
    assert.deepEqual([plan, results.map((it) => it.reason.code)], [[], ["unknown", "unknown"]]);
  },

  async "an error page from the token function is not kept"({ cluster, connect }) {
    const answers = ["<html>\r\n502 Bad Gateway\r\n</html>", cluster.token()];
    await connect({ token: () => answers.shift() }).create("after a bad token");
  },
};

/** Runs `call`, whose first request is held up on its way, and returns how to send each request again. */
async function copiesOfRequests(plan, call) {
  const copies = [];
  const copy = (forward) => {
    plan.push(copy);
    return copies.push(forward) === 1 ? faults.loseRequest() : forward();
  };
  plan.push(copy);
  await call();
  plan.length = 0;
  return copies;
}

function deferred() {
  let resolve;
  return { promise: new Promise((it) => (resolve = it)), resolve };
}

test("TypeScript", { timeout: 180_000 }, async (t) => {
  const cluster = await startCluster(t);
  const run = ([name, check]) =>
    t.test(name, () => {
      // The faults that the next requests meet, look-ups aside, and the bodies of all requests so far.
      const plan = [];
      const requests = [];
      const faultyFetch = (url, init) => {
        requests.push(init.body ?? "");
        return ((!isLookUp(init) && plan.shift()) || faults.none)(
          // The client aborts each request that it is done with, which a late copy must outlast.
          (signal = init.signal) => fetch(url, { ...init, signal }),
        );
      };
      const defaults = { url: cluster.urls, token: cluster.token() };
      // The map is fetched in the background, so it must neither take a fault nor be counted.
      const sparingTheMap = (other) => (url, init) =>
        (url.endsWith("/v1/map") ? fetch : other)(url, init);
      const connect = (options) =>
        new Freshet({
          ...defaults,
          ...options,
          fetch: sparingTheMap(options?.fetch ?? faultyFetch),
        });
      return check({ cluster, connect, client: connect(), plan, requests });
    });
  for (const each of Object.entries(cases)) await run(each);
});
