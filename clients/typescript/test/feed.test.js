// Feeds and workers against a real cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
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

  async function retriesAParkedChange() {
    const group = "groups/parking";
    const parked = async (request) => {
      const body = JSON.stringify({ group, prefix: "parking/", ...request });
      const headers = {
        authorization: `Bearer ${cluster.token()}`,
        "content-type": "application/json",
      };
      return (
        await fetch(`${cluster.urls[0]}/v1/feed/parked`, { method: "POST", headers, body })
      ).json();
    };
    let isMended = false;
    const billed = [];
    const worker = follow(
      (signal) => client.work("parking/", { group, autoCommit: true, signal }),
      async (change) => {
        const values = change.records.map((it) => it.value);
        if (isMended || !values.includes("poison")) return billed.push(...values);
        await client.park("parking/", change, { group, reason: new Error("\ud800".repeat(300)) });
      },
    );
    await producer.append("parking/1", "poison");
    await until(() => worker.seen.length === 1);
    await producer.append("parking/1", "healthy");
    await until(() => billed.length === 1);
    assert.equal((await client.groupStatus("parking/", { group })).parked, 1);
    isMended = true;
    await parked({ retry: (await parked()).map((it) => it.number) });
    await until(async () => (await parked()).length === 0);
    await producer.append("parking/1", "later");
    await until(() => billed.includes("later"));
    await worker.stop();
    assert.deepEqual([...new Set(billed)], ["healthy", "poison", "later"]);
  }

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
    const keys = async () => {
      const changes = await catchUp({ keys: true });
      return ["saved/a", "saved/b"].map((stream) => changes[stream].records[0].key);
    };
    const [one, other] = await keys();
    assert.match(one, /^[0-9a-f]{32}$/);
    assert.notEqual(one, other);
    assert.deepEqual(await keys(), [one, other]);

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
    const options = { group: "groups/pool", autoCommit: true, leaseSeconds: 3600 };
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
    const options = { group: "groups/slow", autoCommit: true, leaseSeconds: 2 };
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
      autoCommit: true,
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
    const options = { group: "groups/late", autoCommit: true, leaseSeconds: 3600 };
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
    const options = { group: "groups/back", autoCommit: true, signal: AbortSignal.timeout(30_000) };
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

  /** The records that a feed still has from the position which the last of `commits` has saved. */
  async function unsaved(prefix, commits) {
    const found = [];
    for await (const change of client.feed(prefix, {
      live: false,
      from: commits.at(-1).position,
    })) {
      found.push(...change.records.map(({ stream, seq }) => `${stream} ${seq}`));
    }
    return [...new Set(found)].sort();
  }

  /** A client whose feed has `lines` and then its last again and again, and the commits that it sends. */
  function scripted(lines) {
    const commits = [];
    const fetch = async (url, { body }) => {
      if (!url.endsWith("/commit")) {
        const rest = JSON.parse(body).from === "0" ? lines : lines.slice(-1);
        return new Response(rest.map((line) => `${JSON.stringify(line)}\n`).join(""));
      }
      commits.push(JSON.parse(body));
      return Response.json({ generation: 1, position: "0", rebalance: body.includes("busy") });
    };
    return { commits, client: connect({ fetch }) };
  }
  const fourChanges = ["1", "2", "3", "4"].flatMap((name) => [
    { change: { stream: name, id: name, next: 0 } },
    { position: name },
  ]);

  async function savesOnlyWhatIsCommitted() {
    const { client, commits } = scripted(fourChanges);
    assert.throws(() => client.work("", { group: "g" }), /give work\(\) autoCommit/);
    const work = client.work("", { group: "g", autoCommit: false, leaseSeconds: 1 });
    const held = [];
    for await (const change of work) {
      if (held.push(change) < 4) continue;
      work.commit(held[1]);
      break;
    }
    assert.deepEqual([commits.at(-1).leave, commits.at(-1).position], [true, "2"]);
    assert.throws(() => work.commit(held[3]), /commit inside the loop/);
  }

  async function savesUpToTheFirstUnfinished() {
    const { client, commits } = scripted(fourChanges);
    const work = client.work("", { group: "g", autoCommit: false });
    const held = [];
    for await (const change of work) {
      if (held.push(change) < 4) continue;
      for (const place of [3, 2, 0]) work.commitOnly(held[place]);
      break;
    }
    assert.equal(commits.at(-1).position, "1");
  }

  async function waitsForItsChangesWhenItsShareIsDue() {
    const { client, commits } = scripted(fourChanges);
    const work = client.work("", { group: "g", autoCommit: false, leaseSeconds: 1 });
    const first = await work.next();
    await until(() => commits.length > 2);
    setTimeout(() => work.commitOnly(first.value), 20);
    await work.next();
    const hasHandedOver = commits.some(({ busy, position }) => !busy && position === "1");
    await work.return();
    assert.ok(hasHandedOver);
  }

  async function statusShowsLagAndWorkers() {
    const group = "groups/status";
    await assert.rejects(client.groupStatus("status/", { group }), { code: "not_found" });
    const options = { group, worker: "a", autoCommit: true };
    const worker = follow((signal) => client.work("status/", { ...options, signal }));
    const status = await until(async () => {
      const status = await client.groupStatus("status/", { group }).catch(() => {});
      return status?.firstPass === false && status;
    });
    const metrics = await fetch(`${cluster.nodes[0].admin_url}/metrics`, {
      headers: { authorization: `Bearer ${cluster.token({ metrics: true })}` },
    });
    await worker.stop();
    assert.deepEqual(status.workers, [{ name: "a", share: 1, lagMs: status.lagMs }]);
    assert.match(await metrics.text(), /^freshet_group_lag_seconds\{group="groups\/status"\} \d/m);
  }

  async function keepsItsShareUntilItCommits() {
    const { client, commits } = scripted(fourChanges);
    const options = { group: "g", autoCommit: false, leaseSeconds: 1 };
    let work, last;
    const worker = follow(
      (signal) => (work = client.work("", { ...options, signal })),
      (change) => (last = change),
    );
    await until(() => last?.stream === "4");
    const before = commits.length;
    const handOvers = () => commits.slice(before).filter(({ busy }) => !busy);
    await until(() => commits.length > before + 6);
    assert.deepEqual([handOvers(), commits.at(-1).position], [[], "0"]);
    work.commit(last);
    await until(() => handOvers().length > 0);
    assert.equal(handOvers()[0].position, "4");
    await worker.stop();
  }

  async function failedBatchComesAgain() {
    const commits = [];
    const spy = (url, init) => {
      if (url.endsWith("/commit")) commits.push(JSON.parse(init.body));
      return fetch(url, init);
    };
    const expected = await appendToAll("load/");
    const load = (options, handle) =>
      connect({ fetch: spy }).workInBatches("load/", { group: "groups/load", ...options }, handle);
    // The batch fills only after positions have passed, and the lease has been renewed.
    const failed = load({ maxRecords: 200, lingerMs: Infinity }, () => assert.fail("no room"));
    const rejected = assert.rejects(failed, /no room/);
    await until(() => commits.length > 2);
    await producer.appendAll("load/last", range(200));
    expected.push(...range(200).map((seq) => `load/last ${seq}`));
    await rejected;
    assert.deepEqual(await unsaved("load/", commits), expected.sort());

    const abort = new AbortController();
    const loaded = new Set();
    const loading = load({ signal: abort.signal }, (changes) => {
      for (const it of changes.flatMap(({ records }) => records))
        loaded.add(`${it.stream} ${it.seq}`);
    });
    await until(async () => loaded.size === 250 && (await unsaved("load/", commits)).length === 0);
    abort.abort();
    await assert.rejects(loading, { name: "AbortError" });
  }

  await Promise.all([
    t.test("a worker saves only what is committed", savesOnlyWhatIsCommitted),
    t.test("a worker keeps its share until it has committed", keepsItsShareUntilItCommits),
    t.test("changes that finish out of order are saved up to a gap", savesUpToTheFirstUnfinished),
    t.test(
      "a worker whose share is due waits for its changes",
      waitsForItsChangesWhenItsShareIsDue,
    ),
    t.test("a group's status and a metric show its lag", statusShowsLagAndWorkers),
    t.test("a batch comes again until its handler has succeeded", failedBatchComesAgain),
    t.test("a feed's backlog has a position after each large page", positionFollowsEachLargePage),
    t.test("a worker whose share changes repeats what is unsaved", newShareRepeatsWhatIsUnsaved),
    t.test("a late copy of a commit takes no stream from a busy worker", lateCommitTakesNothing),
    t.test(
      "a renewal that is not answered is followed by another within the lease",
      silentNodeTakesNoLease,
    ),
    t.test("a feed catches up from a saved position", catchesUpFromASavedPosition),
    t.test("a parked change comes again when it is retried", retriesAParkedChange),
    t.test("a feed that resumes repeats nothing", dropsRepeats),
    t.test("workers share the streams, and one that leaves hands over", workersShareAndHandOver),
    t.test(
      "a slow change renews its lease, and a failed one comes again",
      slowChangeRenewsTheLease,
    ),
  ]);
});

test("a feed that gets further between two failures has its patience anew", async () => {
  let lines = "";
  const fetch = async () => {
    const change = { stream: `${lines.length}`, id: "1.1", next: 0, closed: false, deleted: false };
    return new Response((lines += `${JSON.stringify({ change })}\n`));
  };
  const changes = new Freshet({
    url: "http://127.0.0.1",
    fetch,
    patienceMs: 300,
    direct: false,
  }).feed("");
  for (const pauseMs of [0, 0, 600]) {
    await sleep(pauseMs);
    assert.equal((await changes.next()).done, false);
  }
  await changes.return();
});
