// Feeds and workers against a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { range, startCluster, until } from "../../../testing/clients/rig.js";

/** Runs a loop over changes until `stop` is called, and keeps each record as "stream seq". */
function follow(changesUntil, onChange = () => {}) {
  const abort = new AbortController();
  const seen = [];
  const loop = async () => {
    for await (const change of changesUntil(abort.signal)) {
      await onChange(change);
      seen.push(...change.records.map(({ stream, seq }) => `${stream} ${seq}`));
    }
  };
  const ended = loop().catch((error) => assert.equal(error.name, "AbortError", error));
  return { seen, stop: () => (abort.abort(), ended) };
}

test("following a prefix", { timeout: 180_000, concurrency: true }, async (t) => {
  const cluster = await startCluster(t);
  const connect = (options) =>
    new Freshet({ url: cluster.urls, token: cluster.token(), ...options });
  const client = connect();
  const producer = client.producer({ create: true });
  /** Appends to 50 streams, and returns each record as "stream seq". */
  const appendToAll = (prefix) =>
    Promise.all(
      range(50).map(async (n) => `${prefix}${n} ${await producer.append(prefix + n, n)}`),
    );

  async function catchesUpFromASavedPosition() {
    let position;
    const catchUp = async (options) => {
      const onPosition = (latest) => (position = latest);
      const changes = {};
      for await (const change of client.feed("saved/", { live: false, onPosition, ...options })) {
        changes[change.stream] = change;
      }
      return changes;
    };
    await producer.append("saved/a", "one", { headers: { type: "first" } });
    await producer.append("saved/b", "one");
    await producer.append("saved-not", "one");
    const first = await catchUp();
    assert.deepEqual(Object.keys(first).sort(), ["saved/a", "saved/b"]);
    const [{ seq, value, headers }] = first["saved/a"].records;
    assert.deepEqual([seq, value, headers], [0, "one", { type: "first" }]);

    await producer.append("saved/a", "two");
    await client.close("saved/a");
    await client.delete("saved/b");
    const later = await catchUp({ from: position, records: false });
    const { next, closed, records } = later["saved/a"];
    assert.deepEqual([next, closed, records, later["saved/b"].deleted], [2, true, [], true]);
    await assert.rejects(catchUp({ from: "nonsense" }), { code: "invalid" });
  }

  async function dropsRepeats() {
    // The first response ends after a change, so the second begins at the position before that.
    let requests = 0;
    const cutOnce = async (url, init) => {
      const response = await fetch(url, init);
      if (requests++ > 0) return response;
      let text = "";
      for await (const piece of response.body.pipeThrough(new TextDecoderStream())) {
        const [upToChange] = (text += piece).match(/^[^]*?"change".*\n/) ?? [];
        if (upToChange) return new Response(upToChange);
      }
    };
    const expected = await appendToAll("cut/");
    const feed = follow((signal) => connect({ fetch: cutOnce }).feed("cut/", { signal }));
    expected.push(...(await appendToAll("cut/")));
    await until(() => new Set(feed.seen).size === expected.length);
    await feed.stop();
    assert.deepEqual(feed.seen.sort(), expected.sort());
    assert.ok(requests > 1);
  }

  async function workersShareAndHandOver() {
    // The lease outlasts the test, so only leaving can hand a share over.
    const options = { group: "groups/pool", leaseSeconds: 3600 };
    const start = () => follow((signal) => client.work("pool/", { ...options, signal }));
    const workers = [start(), start()];
    const appendAndWait = async () => {
      const records = await appendToAll("pool/");
      await until(() => records.every((it) => workers.some(({ seen }) => seen.includes(it))));
      return workers.map(({ seen }) => records.filter((it) => seen.includes(it)).length);
    };
    await until(async () => {
      const [first, second] = await appendAndWait();
      return first > 0 && second > 0 && first + second === 50;
    });
    await workers[0].stop();
    assert.deepEqual(await appendAndWait(), [0, 50]);
    await workers[1].stop();
  }

  async function slowChangeRenewsTheLease() {
    const commits = [];
    const spy = async (url, init) => {
      const response = await fetch(url, init);
      if (url.endsWith("/commit") && response.ok) commits.push(JSON.parse(init.body));
      return response;
    };
    await producer.append("slow/a", 1);
    const options = { group: "groups/slow", leaseSeconds: 2 };
    const fail = async () => {
      for await (const _ of connect({ fetch: spy }).work("slow/", options)) {
        await until(() => commits.filter(({ busy }) => busy).length >= 3);
        throw new Error("the change failed");
      }
    };
    await assert.rejects(fail(), /the change failed/);
    const successor = follow((signal) => client.work("slow/", { ...options, signal }));
    await until(() => successor.seen.includes("slow/a 0"));
    await successor.stop();
  }

  async function silentNodeTakesNoLease() {
    const renewals = [];
    const silentOnce = (url, init) => {
      if (!init.body.includes("busy") || renewals.push(performance.now()) > 1)
        return fetch(url, init);
      return new Promise((_, reject) => init.signal.addEventListener("abort", reject));
    };
    await producer.append("silent/a", 1);
    for await (const _ of connect({ fetch: silentOnce }).work("silent/", {
      group: "groups/silent",
    })) {
      await until(() => renewals.length > 1);
      break;
    }
    assert.ok(renewals[1] - renewals[0] < 14_000);
  }

  async function lateCommitTakesNothing() {
    const copies = [];
    const copying = (url, init) => {
      copies.push((body = init.body) => fetch(url, { ...init, body, signal: null }));
      return fetch(url, init);
    };
    await producer.append("late/a", 1);
    const options = { group: "groups/late", leaseSeconds: 3600 };
    const other = JSON.stringify({ group: options.group, prefix: "late/", worker: "other" });
    for await (const _ of connect({ fetch: copying }).work("late/", options)) {
      const commit = async (body) => (await copies[0](body)).json();
      await commit(other);
      await commit();
      assert.equal((await commit(other)).position, null);
      break;
    }
  }

  async function newShareRepeatsWhatIsUnsaved() {
    // Another worker may have had the share meanwhile, and left its streams in an earlier state.
    let generation = 0;
    const change = { stream: "back/a", id: "1.0", next: 1, closed: false, deleted: false };
    const alwaysReassign = async (url) =>
      url.endsWith("/commit")
        ? Response.json({ generation: ++generation, position: "saved", rebalance: false })
        : new Response(`${JSON.stringify({ change })}\n{"position": "saved"}\n`);
    const options = { group: "groups/back", signal: AbortSignal.timeout(30_000) };
    const changes = connect({ fetch: alwaysReassign }).work("back/", options);
    for (const _ of range(2)) assert.equal((await changes.next()).value.stream, "back/a");
    await changes.return();
  }

  async function positionFollowsEachLargePage() {
    const value = "x".repeat(256 << 10);
    await Promise.all(range(96).map((n) => producer.append(`backlog/${n}`, value)));
    const unsaved = [0];
    const onPosition = () => unsaved.push(0);
    for await (const change of client.feed("backlog/", { live: false, onPosition })) {
      unsaved[unsaved.length - 1] += change.records.length;
    }
    assert.ok(Math.max(...unsaved) <= 24, `records between positions: ${unsaved}`);
  }

  await Promise.all([
    t.test("a feed's backlog has a position after each large page", positionFollowsEachLargePage),
    t.test("a worker whose share changes repeats what is unsaved", newShareRepeatsWhatIsUnsaved),
    t.test("a late copy of a commit takes no stream from a busy worker", lateCommitTakesNothing),
    t.test(
      "a renewal that is not answered is followed by another within the lease",
      silentNodeTakesNoLease,
    ),
    t.test("a feed catches up from a saved position", catchesUpFromASavedPosition),
    t.test("a feed that resumes repeats nothing", dropsRepeats),
    t.test("workers share the streams, and one that leaves hands over", workersShareAndHandOver),
    t.test(
      "a slow change renews its lease, and a failed one comes again",
      slowChangeRenewsTheLease,
    ),
  ]);
});
