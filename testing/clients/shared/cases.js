// What every client does. `call` has the client under test do a command, and `direct` shows the truth.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { expectFailure } from "../expected-failure.js";
import { range, until, values } from "../rig.js";
import { faults } from "./network.js";

const { refuse, loseRequest, loseAnswer, loseAnswerWhile } = faults;

export const cases = {
  async "metadata goes with an append, and the latest streams come with theirs"({ connect, prefix }) {
    const call = await connect();
    for (const name of ["a", "b", "c", "c/tools"]) {
      const meta = { title: `é ${name}`, unread: true };
      await call("append", { stream: prefix + name, records: [0, name], create: true, meta });
    }
    const stream = `${prefix}a`;
    await call("mergeMeta", { stream, meta: { unread: null } });
    const tooLarge = call("append", { stream, records: [2], meta: { more: "x".repeat(1010) } });
    await assert.rejects(tooLarge, { code: "meta_too_large" });
    assert.deepEqual(await call("meta", { stream }), { title: "é a" });
    assert.deepEqual(await call("latest", { prefix }), [
      [stream, { title: "é a" }, "a"],
      [`${prefix}c`, { title: "é c", unread: true }, "c"],
    ]);
  },

  async "a live view stays sorted and full through changes, a deletion and a broken response"(rig) {
    const { connect, network, direct, prefix } = rig;
    const call = await connect();
    const append = (name, value, meta) => direct.append(prefix + name, [value], { create: true, meta });
    const shows = async (...rows) => {
      const expected = rows.map(([name, meta, last]) => [prefix + name, meta, last]);
      assert.deepEqual(await call("watch", { prefix }), expected);
    };
    await shows();
    await append("a", 1, { title: "é" });
    await shows(["a", { title: "é" }, 1]);
    await append("a/nested", 0);
    await append("b", 2);
    await shows(["b", {}, 2], ["a", { title: "é" }, 1]);
    await append("c", 3);
    await shows(["c", {}, 3], ["b", {}, 2]);
    await direct.configure(`${prefix}a`, { meta: { unread: true } });
    await shows(["a", { title: "é", unread: true }, 1], ["c", {}, 3]);
    await direct.delete(`${prefix}a`);
    await shows(["c", {}, 3], ["b", {}, 2]);

    // The first new response brings nothing new, and the second what has changed while there was none.
    const caughtUp = shows(["b", {}, 4], ["c", {}, 3]);
    for (const missed of [false, true]) {
      const planned = network.plan(prefix, async (forward) => (missed && (await append("b", 4)), forward()));
      const [broken] = network.watches;
      broken.destroy(new Error("lost"));
      await until(() => planned.length === 0 && network.watches.size === 1 && !network.watches.has(broken));
    }
    await caughtUp;
  },

  async "a live view of a prefix without its slash is refused"({ connect, prefix }) {
    const call = await connect();
    await assert.rejects(call("watch", { prefix: prefix.slice(0, -1) }), { code: "invalid" });
  },

  async "an append that is made together with others marks its own record as the snapshot"({ connect, stream }) {
    const call = await connect();
    await call("append", { stream, records: [0], create: true });
    const appends = [[1], [2, 3], [4]].map((records) => call("append", { stream, records, snapshot: records[1] === 3 }));
    const [, [first]] = await Promise.all(appends);
    const { values } = await call("fromSnapshot", { stream });
    assert.deepEqual([values.slice(0, 2), values.length], [[2, 3], 5 - first]);
  },

  async "a producer's new stream takes one write, and a later record one call"({ connect, network, direct, stream }) {
    const call = await connect();
    const produce = (value) => call("produce", { stream, value, create: true, ttlSeconds: 3600 });
    let before;
    network.plan("first", async (forward) => {
      before = await direct.info(stream).catch((error) => error.code);
      return forward();
    });
    assert.deepEqual([await produce("first"), before, network.calls().length], [0, "not_found", 2]);
    assert.deepEqual([await produce("second"), await produce("third"), network.calls().length], [1, 2, 4]);
    assert.equal((await direct.info(stream)).ttlSeconds, 3600);
  },

  async "a look-up does not wait for the commit of another stream's append"({ connect, network, prefix }) {
    const call = await connect();
    const produce = (name, value) => call("produce", { stream: prefix + name, value, create: true });
    await produce("known", 0);
    for (const round of range(5)) await Promise.all([produce("known", `record ${round}`), produce(`new-${round}`, 1)]);
    for (const round of range(5)) assert.ok(!network.calls(`new-${round}`)[0].text.includes("record"));
  },

  async "a producer remembers only as many streams as its memory holds"({ connect, network, prefix }) {
    const call = await connect();
    const streams = range(12).map((number) => `${prefix}${"x".repeat(400)}${number}`);
    const round = async () => {
      for (const stream of streams) await call("produce", { stream, value: 1, create: true, bufferBytes: 2200 });
      return network.calls().length;
    };
    // Four names fit.
    assert.deepEqual([await round(), await round()], [24, 24 + 20]);
  },

  async "a producer that remembers a deleted stream goes on in the next, in order"({ connect, direct, stream }) {
    const call = await connect();
    for (const create of [true, false]) {
      await direct.create(stream);
      await call("produce", { stream, value: "old", create });
      await direct.delete(stream);
      if (!create) await direct.create(stream);
      const numbers = await Promise.all(range(200).map((value) => call("produce", { stream, value, create })));
      assert.deepEqual([numbers, await values(direct.read(stream))], [range(200), range(200)]);
      await direct.delete(stream);
    }
    await assert.rejects(call("produce", { stream, value: 1, create: false }), { code: "not_found" });
  },

  async "appends that are in flight when a producer opens again are stored once"({ connect, network, direct, stream }) {
    const call = await connect();
    const produce = (value) => call("produce", { stream, value, create: true });
    await produce("old");
    await direct.delete(stream);
    network.plan("first", (forward) => until(() => network.calls("second").length > 0).then(forward));
    const first = produce("first");
    await until(() => network.calls("first").length > 0);
    assert.deepEqual(await Promise.all([first, produce("second")]), [0, 1]);
    for (const request of network.calls()) await request.send();
    assert.deepEqual(await values(direct.read(stream)), ["first", "second"]);
  },

  async "a record in doubt brings no erased stream back, and reaches no later one"({ connect, network, direct, prefix }) {
    for (const remembers of [false, true]) {
      for (const hasSuccessor of [false, true]) {
        const call = await connect();
        const stream = `${prefix}${remembers}-${hasSuccessor}`;
        if (remembers) await call("produce", { stream, value: "earlier", create: true });
        const erase = () => direct.erase(stream).then(() => hasSuccessor && direct.create(stream));
        network.plan("secret", loseAnswerWhile(erase));
        await assert.rejects(call("produce", { stream, value: "secret", create: true }), { code: "unknown" });
        for (const request of network.calls(stream)) await request.send();
        const found = await values(direct.read(stream)).catch((error) => error.code);
        assert.deepEqual(found, hasSuccessor ? [] : "not_found");
      }
    }
  },

  async "a producer creates its stream through every fault, though the name was deleted"({ connect, network, direct, stream }) {
    await direct.create(stream);
    await direct.delete(stream);
    const call = await connect();
    for (const value of ["looked up", "remembered"]) {
      const plan = network.plan(value, loseRequest, refuse, loseAnswer, loseAnswer);
      await call("produce", { stream, value, create: true });
      assert.deepEqual(plan, []);
    }
    assert.deepEqual(await values(direct.read(stream)), ["looked up", "remembered"]);
  },

  async "a conditional append stores all of its records or none"({ connect, direct, stream }) {
    const call = await connect();
    await assert.rejects(call("append", { stream, records: [0], ifNext: 0 }), { code: "not_found" });
    assert.deepEqual(await call("append", { stream, records: [0, 1], ifNext: 0, create: true }), [0, 2]);
    const rivals = range(8).map((rival) => call("append", { stream, records: [rival, rival], ifNext: 2 }));
    const outcomes = await Promise.all(rivals.map((it) => it.catch((error) => error.code)));
    const winner = outcomes.findIndex(Array.isArray);
    assert.deepEqual(outcomes, range(8).map((rival) => (rival === winner ? [2, 4] : "not_next")));
    assert.deepEqual(await values(direct.read(stream)), [0, 1, winner, winner]);
  },

  async "a conditional append learns its true outcome after a lost answer"({ connect, network, direct, stream }) {
    const call = await connect();
    await direct.create(stream);
    network.plan("stored", loseAnswerWhile(() => direct.append(stream, ["rival"])));
    assert.deepEqual(await call("append", { stream, records: ["stored"], ifNext: 0 }), [0, 1]);
    network.plan("beaten", async () => void (await direct.append(stream, ["rival"])));
    await assert.rejects(call("append", { stream, records: ["beaten"], ifNext: 2 }), { code: "not_next" });
    for (const request of network.calls()) await request.send();
    assert.deepEqual(await values(direct.read(stream)), ["stored", "rival", "rival"]);

    network.plan("erased", loseAnswerWhile(() => direct.delete(stream)));
    await assert.rejects(call("append", { stream, records: ["erased"], ifNext: 3, create: true }), { code: "unknown" });
    await assert.rejects(direct.info(stream), { code: "not_found" });
  },

  async "an append with a key is stored once, whichever client repeats it"({ connect, network, direct, stream }) {
    const [call, other] = [await connect(), await connect()];
    const pay = { stream, records: ["paid", { cents: 5 }], key: "pay-é", create: true, ifNext: 0 };
    network.plan("paid", loseAnswerWhile(() => direct.append(stream, ["rival"])));
    assert.deepEqual([await call("append", pay), await other("append", pay)], [[0, 2], [0, 2]]);
    assert.equal((await direct.append(stream, pay.records, { key: pay.key })).first, 0);
    await assert.rejects(other("append", { ...pay, records: ["more"] }), { code: "key_reused" });
    const items = [["a", 1], [undefined, 2], ["a", 1], ["a", 3], ["b", 4]];
    const results = await call("batch", { items: items.map(([key, it]) => ({ kind: "append", stream, records: [it], key })) });
    assert.deepEqual(results, [[3, 4], [4, 5], [3, 4], "key_reused", [5, 6]]);
    assert.deepEqual(await values(direct.read(stream)), [...pay.records, "rival", 1, 2, 4]);
  },

  async "a snapshot trims only if it is stored"({ connect, direct, stream }) {
    const call = await connect();
    await direct.append(stream, [0, 1], { create: true });
    await assert.rejects(call("append", { stream, records: ["stale"], ifNext: 1, trim: true }), { code: "not_next" });
    assert.deepEqual(await values(direct.read(stream)), [0, 1]);
    await call("append", { stream, records: ["snapshot"], ifNext: 2, trim: true });
    assert.deepEqual(await values(direct.read(stream)), ["snapshot"]);
  },

  async "a claim fences every earlier holder, and no late copy of it a later one"({ connect, network, direct, stream }) {
    const call = await connect();
    await direct.create(stream);
    const first = await call("claim", { stream, holder: "first" });
    network.plan("twice sent", loseAnswer);
    assert.equal(await call("write", { holder: "first", value: "twice sent" }), 0);
    assert.equal(await call("write", { holder: "first", value: "after a pause" }), 1);
    const plan = network.plan(stream, faults.none, faults.none, loseAnswer);
    const second = await call("claim", { stream, holder: "second" });
    assert.deepEqual([plan, first.next, second.next, second.epoch > first.epoch], [[], 0, 2, true]);
    for (const request of network.calls()) await request.send();
    await assert.rejects(call("write", { holder: "first", value: "fenced" }), { code: "stale_producer" });
    assert.equal(await call("write", { holder: "second", value: "successor" }), 2);
    await direct.delete(stream);
    await direct.create(stream);
    await assert.rejects(call("write", { holder: "second", value: "astray" }), { code: "not_found" });
  },

  async "pages go forwards and backwards, and say whether there is more"({ connect, direct, stream }) {
    const call = await connect();
    await direct.append(stream, range(10), { create: true });
    for (const [wanted, found, more] of [
      [{ from: 3, limit: 2 }, [3, 4], true],
      [{ from: 7, before: 9, limit: 5 }, [7, 8], false],
      [{ backwards: true, limit: 3 }, [7, 8, 9], true],
      [{ backwards: true, before: 2, limit: 3 }, [0, 1], false],
    ]) {
      assert.deepEqual(await call("page", { stream, ...wanted }), { values: found, more });
    }
  },

  async "a change of settings keeps the others, and reaches no later stream"({ connect, network, direct, stream }) {
    const call = await connect();
    const settings = async () => {
      const { ttlSeconds, retentionSeconds, keepLast } = await direct.info(stream);
      return [ttlSeconds, retentionSeconds, keepLast];
    };
    await direct.create(stream, { ttlSeconds: 3600 });
    await call("configure", { stream, retentionSeconds: 60, keepLast: 5 });
    assert.deepEqual(await settings(), [3600, 60, 5]);
    await call("configure", { stream, ttlSeconds: null });
    assert.deepEqual(await settings(), [undefined, 60, 5]);
    network.plan(stream, faults.none, loseRequest);
    await assert.rejects(call("configure", { stream, ttlSeconds: 100 }), { code: "unknown" });
    await direct.delete(stream);
    await direct.create(stream);
    for (const request of network.calls()) await request.send();
    assert.deepEqual(await settings(), [undefined, undefined, undefined]);
  },

  async "a batch does a stream's items in order, and each fails alone"({ connect, direct, prefix }) {
    const call = await connect();
    const [a, b] = [`${prefix}a`, `${prefix}b`];
    const append = (stream, ...records) => ({ kind: "append", stream, records });
    const items = [{ kind: "create", stream: a }, append(a, 0, 1), append(b, 0), append(a, 2), { kind: "info", stream: b }];
    items.push({ kind: "delete", stream: a }, { kind: "create", stream: a }, append(a, "anew"));
    const expected = ["done", [0, 2], "not_found", [2, 3], "not_found", "done", "done", [0, 1]];
    assert.deepEqual(await call("batch", { items }), expected);
    assert.deepEqual(await values(direct.read(a)), ["anew"]);
  },

  async "a batch of thousands of items takes a few calls"({ connect, network, direct, prefix }) {
    const call = await connect();
    const streams = range(1500).map((number) => prefix + number);
    await direct.batch(streams.map((stream) => ({ create: { stream } })));
    const items = range(3).flatMap((value) => streams.map((stream) => ({ kind: "append", stream, records: [value] })));
    assert.deepEqual(await call("batch", { items }), items.map(({ records: [seq] }) => [seq, seq + 1]));
    assert.ok(network.calls().length <= 4);
  },

  async "a batch stores nothing twice, and nothing behind an append that is lost"({ connect, network, direct, prefix }) {
    const call = await connect();
    for (const [name, fault] of Object.entries({ loseRequest, loseAnswer })) {
      const stream = prefix + name;
      await direct.create(stream);
      network.plan("doubted", fault);
      const records = ["doubted", "behind"];
      const outcomes = await call("batch", { items: records.map((it) => ({ kind: "append", stream, records: [it] })) });
      const found = await values(direct.read(stream));
      assert.deepEqual(found, records.slice(0, found.length));
      outcomes.forEach((it, seq) => it === "unknown" || assert.deepEqual([it, found[seq]], [[seq, seq + 1], records[seq]]));
    }
  },

  async "an erasure takes the forks too, and is not repeated on a later stream"({ connect, network, direct, stream, prefix }) {
    const call = await connect();
    await direct.append(stream, [1], { create: true });
    await direct.fork(`forks/${stream}`, { source: stream });
    assert.equal(await call("erase", { stream }), 2);
    await assert.rejects(direct.info(`forks/${stream}`), { code: "not_found" });

    const reused = `${prefix}reused`;
    const { id } = await direct.create(reused);
    network.plan(`"${id}"`, loseAnswerWhile(() => direct.create(reused)));
    await assert.rejects(call("erase", { stream: reused }), { code: "unknown" });
    await direct.info(reused);
  },

  async "no late copy of a name's erasure harms a later stream, or one under that name"({ connect, network, direct, stream }) {
    const call = await connect();
    await direct.create(`${stream}/below`);
    for (const deleted of [0, 1]) {
      assert.equal(await call("erase", { stream }), deleted);
      await direct.append(stream, ["later"], { create: true });
      for (const request of network.calls()) assert.equal((await request.send()).status, 200);
      assert.deepEqual(await values(direct.read(stream)), ["later"]);
    }
    await direct.info(`${stream}/below`);
  },

  async "the erasure of a free name refuses a first record that is on its way"({ connect, network, direct, stream }) {
    const call = await connect({ patienceMs: 0 });
    network.plan("secret", loseRequest);
    await assert.rejects(call("produce", { stream, value: "secret", create: true }), { code: "unknown" });
    assert.equal(await (await connect())("erase", { stream }), 0);
    await network.calls("secret")[0].send();
    await assert.rejects(direct.info(stream), { code: "not_found" });
  },

  async "the erasure of a prefix goes through faults, and no copy harms a later stream"({ connect, network, direct, stream, prefix }) {
    const call = await connect();
    const neighbour = `${prefix.slice(0, -1)}-neighbour/s`;
    await direct.batch([stream, `${prefix}t`, neighbour].map((stream) => ({ create: { stream } })));
    const plan = network.plan("planned=", loseAnswer, faults.none, loseRequest, refuse);
    assert.deepEqual([await call("erasePrefix", { prefix }), plan], [2, []]);
    await assert.rejects(direct.info(`${prefix}t`), { code: "not_found" });
    await direct.create(stream);
    for (const request of network.calls()) await request.send();
    await Promise.all([direct.info(stream), direct.info(neighbour)]);
  },

  async "calls go to the owners, whether the client was given one node or all"(rig) {
    for (const urls of [rig.network.urls.slice(0, 1), rig.network.urls]) {
      await untilCallsGoToOwners(await rig.connect({ urls, direct: true }), rig);
    }
  },

  async "a client that is told not to go direct calls no other address"({ connect, network, prefix }) {
    const call = await connect({ direct: false });
    for (const number of range(20)) await call("produce", { stream: prefix + number, value: 1, create: true });
    assert.deepEqual(network.requests.filter(({ node }) => node !== 0), []);
  },

  async "a client that was given one node outlives it"(rig) {
    const call = await rig.connect({ direct: true });
    await untilCallsGoToOwners(call, rig);
    rig.network.broken.set(0, loseRequest);
    const streams = range(30).map((number) => rig.prefix + number);
    const numbers = await Promise.all(streams.map((stream) => call("produce", { stream, value: 1, create: true })));
    assert.deepEqual(numbers, Array(30).fill(0));
  },

  async "a redirect is not followed"({ connect, network, stream }) {
    const call = await connect({ patienceMs: 0 });
    network.plan(stream, async () => ({ status: 307, headers: { location: `${network.urls[1]}/v1/batch` } }));
    await assert.rejects(call("page", { stream, limit: 1 }));
    assert.deepEqual(network.requests.filter(({ node }) => node !== 0), []);
  },

  async "an address in the map that is another cluster's stores nothing"(rig) {
    rig.network.editMap = (map) => ({ ...map, cluster: "0123456789abcdef" });
    const call = await rig.connect({ direct: true });
    let round = 0;
    await until(async () => {
      const stream = `${rig.prefix}${round++}`;
      assert.equal(await call("produce", { stream, value: 1, create: true }), 0);
      return round > 20 && rig.network.requests.some(({ node }) => node !== 0);
    });
    const elsewhere = rig.network.requests.filter(({ node }) => node !== 0);
    for (const { send } of elsewhere) assert.equal((await send()).status, 421);
  },

  async "a stranger at an owner's address gets neither the token nor a record"(rig) {
    const { network } = rig;
    network.broken.set(2, async () => ({ status: 200, body: "welcome" }));
    await untilCallsGoToOwners(await rig.connect({ direct: true }), rig, [1]);
    const sent = network.requests.filter(({ node }) => node === 2);
    assert.ok(sent.length > 0);
    for (const { text, hasToken } of sent) assert.deepEqual([text, hasToken], ["/v1/map", false]);
  },

  async "a stranger that takes a known owner's address gets neither the token nor a record"(rig) {
    const { network, cluster, prefix } = rig;
    const call = await rig.connect({ direct: true });
    await untilCallsGoToOwners(call, rig);
    const [written, read] = await Promise.all([1, 2].map((node) => nameAt(cluster, node, prefix)));
    await rig.direct.append(read, [1], { create: true });
    await call("page", { stream: read });
    const heard = await network.giveToStranger([1, 2]);
    // By the answer to any command, the client has seen its connections end.
    await rig.connect();
    assert.equal(await call("produce", { stream: written, value: "private", create: true }), 0);
    assert.deepEqual((await call("page", { stream: read })).values, [1]);
    assert.ok(heard.length > 0);
    for (const { path, hasToken } of heard) assert.deepEqual([path, hasToken], ["/v1/map", false]);
  },

  async "each stream keeps its order while owners go out of reach, and come back"(rig) {
    const { network, direct } = rig;
    const call = await rig.connect({ direct: true });
    await untilCallsGoToOwners(call, rig);
    const streams = await Promise.all(range(12).map((nth) => nameAt(rig.cluster, nth % 3, `${rig.prefix}ordered/`)));
    const receipts = [];
    let count = 0;
    const produceUntil = (condition) =>
      until(() => {
        receipts.push(...streams.map((stream) => call("produce", { stream, value: count, create: true })));
        count++;
        return condition();
      });
    const callsTo = (node) => network.calls("ordered").filter((it) => it.node === node).length;
    const answerLate = async (forward) => void setTimeout(() => forward().catch(() => {}), 300);
    await produceUntil(() => count > 3);
    const before = [callsTo(1), callsTo(2)];
    // Each fault begins with a call. If it met the check of a new connection first, no call would meet it.
    const fromNextCall = (node, fault) => (forward) => (callsTo(node) > before[node - 1] ? fault : faults.none)(forward);
    network.broken.set(1, fromNextCall(1, loseAnswer)).set(2, fromNextCall(2, answerLate));
    await produceUntil(() => callsTo(1) > before[0] && callsTo(2) > before[1] && count > 20);
    await Promise.all(receipts);
    const atLast = callsTo(1);
    network.broken.clear();
    await produceUntil(() => callsTo(1) > atLast);
    assert.deepEqual(await Promise.all(receipts), range(count).flatMap((seq) => streams.map(() => seq)));
    for (const stream of streams) assert.deepEqual(await values(direct.read(stream)), range(count));
  },

  async "in a batch, a record over the nodes' limit fails no other append of its stream"({ connect, direct, stream }) {
    const call = await connect();
    await direct.create(stream);
    const items = [0, 1, "x".repeat(1 << 20), 2, 3].map((value) => ({ kind: "append", stream, records: [value] }));
    assert.deepEqual(await call("batch", { items }), [[0, 1], [1, 2], "invalid", [2, 3], [3, 4]]);
    assert.deepEqual(await values(direct.read(stream)), range(4));
  },

  async "a proxy's 503 or 408 is retried, even for a client's very first request"({ connect, network, stream }) {
    const [unavailable, timedOut] = [503, 408].map((status) => async () => ({ status }));
    const plans = [network.plan("/v1/", unavailable, timedOut), network.plan("record", timedOut)];
    const call = await connect();
    assert.deepEqual([await call("produce", { stream, value: "record", create: true }), plans], [0, [[], []]]);
  },

  async "a new producer looks a deleted name up again, though an old record's answer is on its way"(rig) {
    const { network, direct, stream } = rig;
    const call = await rig.connect();
    const produce = (value) => call("produce", { stream, value, create: true });
    let second;
    network.plan("last of the old", async (forward) => {
      const answer = await forward();
      await direct.delete(stream);
      second = produce("first of the new").catch((error) => error.code);
      await until(() => network.calls("first of the new").length > 0);
      return answer;
    });
    network.plan("first of the new", (forward) => first.then(forward));
    const first = produce("last of the old");
    assert.equal(await first, 0);
    await expectFailure("bug 334", "a_new_producer_looks_a_deleted_name_up_again", async () => {
      assert.notEqual(await second, "not_found", "bug 334");
      assert.deepEqual(await values(direct.read(stream)), ["first of the new"]);
    });
  },

  async "a record that follows its client's own deletion begins a new stream, though older ones are unsettled"(rig) {
    const { network, direct } = rig;
    const call = await rig.connect();
    for (const command of ["batch", "erase", "erasePrefix"]) {
      const prefix = `${rig.prefix}${command}/`;
      const stream = `${prefix}s`;
      const produce = (value) => call("produce", { stream, value: `${value} ${command}`, create: true });
      let [isStored, isReleased] = [false, false];
      network.plan(`stored ${command}`, async (forward) => {
        const answer = await forward();
        isStored = true;
        await until(() => isReleased);
        return answer;
      });
      network.plan(`secret ${command}`, (forward) => first.then(forward));
      const first = produce("stored");
      await until(() => isStored);
      const secret = produce("secret").catch((error) => error.code);
      await until(() => network.calls(`secret ${command}`).length > 0);
      const fields = { batch: { items: [{ kind: "delete", stream }] }, erase: { stream }, erasePrefix: { prefix } };
      await call(command, fields[command]);
      const later = [produce("new"), produce("newer")];
      // By the answer to any command, the client has those records.
      await rig.connect();
      isReleased = true;
      assert.deepEqual(await Promise.all([first, secret, ...later]), [0, "not_found", 0, 1]);
      assert.deepEqual(await values(direct.read(stream)), [`new ${command}`, `newer ${command}`]);
    }
  },

  async "a producer splits what a proxy finds too large, down to one record"({ connect, network, direct, prefix }) {
    const call = await connect();
    const produce = (name, value) => call("produce", { stream: prefix + name, value, create: true });
    const records = range(600).map((number) => `${number}`.padEnd(1000, "x"));
    for (const limit of [400_000, 30_000]) {
      network.maxBodyBytes = limit;
      // The records gather behind the look-up.
      network.plan(`${prefix}${limit}`, (forward) => sleep(500).then(forward));
      assert.deepEqual(await Promise.all(records.map((it) => produce(limit, it))), range(600));
      assert.deepEqual(await values(direct.read(prefix + limit)), records);
    }
    const mixed = ["before", "x".repeat(40_000), "after"].map((it) => produce("mixed", it).catch((error) => error.code));
    assert.deepEqual(await Promise.all(mixed), [0, "invalid", "invalid"]);
    assert.deepEqual(await values(direct.read(`${prefix}mixed`)), ["before"]);
  },

  async "large calls that have timed out together go again one at a time"({ connect, network, prefix }) {
    const call = await connect({ patienceMs: 20_000 });
    const produce = (name, value) => call("produce", { stream: prefix + name, value, create: true });
    // A link that gets an upload through in time only if no other begins beside it.
    const uploads = () => network.calls("xxxx").length;
    let underWay = 0;
    const narrow = async (forward) => {
      const [wasFree, before] = [underWay++ === 0, uploads()];
      await until(() => uploads() >= 2).then(() => sleep(500));
      underWay--;
      return wasFree && uploads() === before ? forward() : new Promise(() => {});
    };
    network.plan("xxxx", ...Array(10).fill(narrow));
    const first = produce("a", "x".repeat(100_000));
    await until(() => uploads() === 1);
    assert.deepEqual(await Promise.all([first, produce("b", "x".repeat(100_000))]), [0, 0]);
  },

  async "a creation whose answer is lost brings no erased metadata back"({ connect, network, direct, stream }) {
    const call = await connect();
    network.plan("diagnosis", loseAnswerWhile(() => direct.erase(stream)));
    await assert.rejects(call("create", { stream, meta: { title: "diagnosis" } }), { code: "unknown" });
    await assert.rejects(direct.info(stream), { code: "not_found" });
    await call("create", { stream, meta: { title: "anew" } });
    assert.deepEqual(await call("meta", { stream }), { title: "anew" });
  },

  async "a fork whose answer is lost is made once, and not again after its erasure"({ connect, network, direct, stream: source, prefix }) {
    const call = await connect();
    const [kept, erased] = [`${prefix}kept`, `${prefix}erased`];
    await direct.append(source, ["secret"], { create: true });
    // The first attempt may only learn of an earlier deletion.
    const loseCreation = (meanwhile) => async (forward) => {
      const answer = await forward();
      return answer.status === 201 ? void (await meanwhile()) : answer;
    };
    network.broken.set(0, loseCreation(() => {}));
    await call("fork", { stream: kept, source });
    network.broken.set(0, loseCreation(() => direct.erase(erased).then(() => network.broken.clear())));
    await assert.rejects(call("fork", { stream: erased, source }), { code: "unknown" });
    await assert.rejects(direct.info(erased), { code: "not_found" });
  },

  async "a record that was sent behind another producer's brings no erased stream back"(rig) {
    const { network, direct, stream } = rig;
    const call = await rig.connect();
    const produce = (value) => call("produce", { stream, value, create: true });
    network.plan("stored", (forward) => until(() => network.calls("secret").length > 0).then(forward));
    network.plan("secret", (forward) => first.then(() => direct.erase(stream)).then(forward));
    const first = produce("stored");
    await until(() => network.calls("stored").length > 0);
    await assert.rejects(produce("secret"), { code: "not_found" });
    await assert.rejects(direct.info(stream), { code: "not_found" });
  },
};

/** For the clients that try an owner before they use it. The Rust client pings its connections instead. */
export const probingCases = {
  async "a call leaves a silent owner once the map no longer has that"(rig) {
    const { network, cluster, prefix } = rig;
    const call = await rig.connect({ direct: true });
    await untilCallsGoToOwners(call, rig);
    const stream = await nameAt(cluster, 2, prefix);
    network.broken.set(2, () => {
      const withoutIt = (shard) => ({ ...shard, url: shard.url === network.urls[2] ? null : shard.url });
      network.editMap = (map) => ({ ...map, position: map.position + 1, shards: map.shards.map(withoutIt) });
      return new Promise(() => {});
    });
    const began = performance.now();
    assert.equal(await call("produce", { stream, value: 1, create: true }), 0);
    // A request's own timeout is 15 s.
    assert.ok(performance.now() - began < 14_000);
  },
};

/** Appends to new streams until the calls for all that these `nodes` own have gone straight to them. */
async function untilCallsGoToOwners(call, { cluster, network, prefix }, nodes = [0, 1, 2]) {
  await until(async () => {
    const streams = range(12).map(() => `${prefix}é/${crypto.randomUUID()}`);
    for (const stream of streams.slice(0, 2)) await call("produce", { stream, value: 1, create: true });
    await Promise.all(streams.slice(2).map((stream) => call("produce", { stream, value: 1, create: true })));
    const owners = await Promise.all(streams.map((stream) => ownerOf(cluster, stream)));
    const wentToOwner = (stream, nth) => network.calls(stream.slice(-36)).every(({ node }) => node === owners[nth]);
    const areRouted = streams.every((stream, nth) => !nodes.includes(owners[nth]) || wentToOwner(stream, nth));
    return areRouted && nodes.every((node) => owners.includes(node));
  });
}

/** A new name under the prefix, which the node at this place owns. */
async function nameAt(cluster, node, prefix) {
  const stream = prefix + crypto.randomUUID();
  return (await ownerOf(cluster, stream)) === node ? stream : nameAt(cluster, node, prefix);
}

async function ownerOf(cluster, stream) {
  const headers = { authorization: `Bearer ${cluster.token({ admin: true })}` };
  const response = await fetch(`${cluster.nodes[0].admin_url}/owner/${stream}`, { headers });
  return cluster.urls.indexOf((await response.json()).url);
}
