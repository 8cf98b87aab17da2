// Every kind of consumer comes to agree with the cluster, while streams are deleted, brought back and created anew, through a
// restore, a purge and a failover. The seed chooses the steps and where responses break, and FRESHET_TEST_SEED gives another.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readdirSync } from "node:fs";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { isDeepStrictEqual, promisify } from "node:util";

import { Freshet } from "../../clients/typescript/dist/index.js";
import { program, scratch } from "../browser/rig.js";
import { ROOT, pythonEnvironment, range, start, startCluster, until } from "./rig.js";

const SEED = Number(process.env.FRESHET_TEST_SEED ?? 1);
const PREFIX = "orders/";
const NAMES = range(16).map((number) => `${PREFIX}${number % 2}/${number}.`);
const STEPS_PER_ROUND = 6;
const FRESHET = process.env.FRESHET_BIN ?? program("freshet");

/** A source of numbers below 1, each of which follows from the seed and the `series`. */
function dice(series) {
  let state = (SEED * 1009 + series) % 2147483646 + 1;
  const roll = () => (state = (state * 48271) % 2147483647) / 2147483647;
  range(3).forEach(roll);
  return roll;
}

const row = (stream, id, seq, value) => `${stream} ${id} ${seq} ${JSON.stringify(value)}`;

/** A copy by name, kept as docs/feed.md says. It begins anew with another ID, and with another life. */
class Mirror {
  streams = new Map();
  /** How many changes have begun a later life. */
  undone = 0;

  apply({ stream, id, deleted, undeletedMs, records }) {
    if (undeletedMs) this.undone++;
    if (deleted || undeletedMs || this.streams.get(stream)?.id !== id) this.streams.delete(stream);
    if (deleted) return;
    if (!this.streams.has(stream)) this.streams.set(stream, { id, rows: new Set() });
    for (const { seq, value } of records) this.streams.get(stream).rows.add(row(stream, id, seq, value));
  }

  rows = () => [...this.streams.values()].flatMap((it) => [...it.rows]);
}

/** The cluster, and the ways in which the test reaches it. */
async function startScene(t) {
  // The consumers end before their cluster.
  const ending = new AbortController();
  t.after(() => ending.abort());
  const nodeFlags = ["--threads=2", "--checkpoint-every=1s", "--allow-loopback-webhooks"];
  const cluster = await startCluster(t, ["--latency=uniform:2-10"], nodeFlags);
  const token = cluster.token({ admin: true });
  // The last node is the one to be killed.
  const [url, admin] = [cluster.urls[0], cluster.nodes[0].admin_url];
  const env = {
    ...pythonEnvironment(),
    FRESHET_SERVER: cluster.urls.join(),
    FRESHET_ADMIN: admin,
    FRESHET_TOKEN: token,
    FRESHET_BACKUPS: scratch(),
    AWS_ENDPOINT_URL: cluster.state.store_url,
    AWS_ACCESS_KEY_ID: "freshet",
    AWS_SECRET_ACCESS_KEY: "freshet-secret",
    AWS_REGION: "us-east-1",
  };
  const failures = [];
  const noteFailure = (error) => ending.signal.aborted || failures.push(error);
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  return {
    cluster,
    token,
    ending,
    failures,
    connect: (options) => new Freshet({ url: cluster.urls, token, ...options }),
    command: (...args) => promisify(execFile)(FRESHET, args, { env }),
    /** Repeats a request until it succeeds, and returns its JSON. */
    call: (method, path, body) =>
      until(async () => {
        const response = await fetch(url + path, { method, headers, body: JSON.stringify(body) }).catch(() => null);
        return response?.ok && response.json();
      }),
    consume: (changes, take) => (async () => { for await (const it of changes) take(it); })().catch(noteFailure),
    /** Runs a consumer that prints lines of JSON. */
    spawn(command, args, take) {
      const child = start(t, command, args, { env });
      createInterface(child.stdout).on("line", (line) => take(JSON.parse(line)));
      child.on("exit", () => noteFailure(`${command} ${args[1]} has ended`));
    },
  };
}

/** A `fetch` that breaks feeds off between lines, so that they repeat themselves. */
function breakingFetch(roll) {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!url.endsWith("/v1/feed") || !response.ok) return response;
    let lines = 3 + Math.floor(roll() * 60);
    const transform = (bytes, controller) => {
      const end = bytes.findIndex((byte) => byte === 10 && --lines === 0);
      controller.enqueue(end < 0 ? bytes : bytes.subarray(0, end + 1));
      if (end >= 0) controller.terminate();
    };
    return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
  };
}

/** Starts the consumers. Each of `copies` gives its rows, and each of `states` its streams' names and ends. */
async function startConsumers(t, { cluster, token, ending: { signal }, connect, call, consume, spawn }) {
  const mirrors = {};
  const mirror = (name) => (mirrors[name] = new Mirror()).apply.bind(mirrors[name]);
  const breaking = (series) => connect({ fetch: breakingFetch(dice(series)) });
  consume(breaking(100).feed(PREFIX, { signal }), mirror("TypeScript's feed"));
  consume(breaking(101).work(PREFIX, { group: "groups/ts", autoCommit: true, signal }), mirror("TypeScript's group"));
  const python = (role, take) => spawn("python3", [`${ROOT}/testing/clients/lives.py`, role, cluster.urls.join(), token, PREFIX], take);
  python("feed", mirror("Python's feed"));
  python("group", mirror("Python's group"));
  let warehouse = [];
  python("loader", (rows) => (warehouse = rows));
  const copies = Object.fromEntries(Object.entries(mirrors).map(([name, it]) => [name, it.rows]));
  copies["the cookbook's loader"] = () => warehouse.map(([stream, id, seq, value]) => row(stream, id, seq, JSON.parse(value)));

  let view = [];
  consume(connect().watch(PREFIX, { limit: 100, signal }), (streams) => (view = streams));
  const states = { "a live view": () => view.map((it) => `${it.name} ${it.next}`) };
  // The command line prints either states or records, and no deletions beside the records.
  const everGiven = {};
  for (const [name, flags] of [["feed", () => []], ["group", (it) => [`--group=groups/rust-${it}`, "--worker=a"]]]) {
    const [ends, rows] = [new Map(), (everGiven[`Rust's ${name}`] = new Set())];
    spawn(FRESHET, ["feed", PREFIX, "--json", ...flags("states")], ({ stream, next, deleted }) => {
      if (stream) ends.set(stream, deleted ? [] : [`${stream} ${next}`]);
    });
    states[`Rust's ${name}`] = () => [...ends.values()].flat();
    spawn(FRESHET, ["feed", PREFIX, "--records", ...flags("records")], (it) => rows.add(row(it.stream, it.id, it.seq, it.json)));
  }

  const woken = (everGiven["a webhook"] = new Set());
  const receiver = createServer(async (request, response) => {
    const pending = (await json(request)).streams.filter((it) => it.has_pending);
    const reads = pending.map((it) => ({ read: { stream: it.path, from: it.acked_offset, before: it.tail_offset } }));
    const results = reads.length && !signal.aborted ? await call("POST", "/v1/batch", reads).catch(() => [{}]) : [];
    results.forEach(({ read }, place) => {
      read?.records?.forEach((value, index) => woken.add(row(pending[place].path, read.id, read.first + index, value)));
    });
    // The receiver has nothing to do for a stream that is gone.
    const isDone = results.every((it) => it.read || ["not_found", "other_stream"].includes(it.error?.code));
    response.writeHead(isDone ? 200 : 500).end('{"done": true}');
  });
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  t.after(() => receiver.close().closeAllConnections());
  const webhook = { url: `http://127.0.0.1:${receiver.address().port}/` };
  await call("PUT", "/v1/stream/__ds/subscriptions/hook", { type: "webhook", pattern: `${PREFIX}**`, webhook });
  return { mirrors, copies, states, everGiven };
}

/** Appends to the name's stream, deletes it, or brings one of its earlier streams back. */
async function step({ call }, client, name, roll) {
  const [choice, which] = [roll(), roll()];
  const stream = await client.info(name).catch((error) => assert.equal(error.code, "not_found"));
  if (stream && choice < 0.5) return client.delete(name);
  const kept = stream || choice > 0.7 ? [] : (await call("GET", `/v1/deleted?prefix=${name}`)).streams;
  if (!kept.length) return client.append(name, range(1 + Math.floor(which * 3)).map(roll), { create: true });
  const { id, deleted_ms } = kept[Math.floor(which * kept.length)];
  await call("POST", `/v1/undelete?prefix=${name}`, [{ name, id, deleted_ms }]);
}

/** The rows that the documented query of an export gives. */
function exported(folder) {
  const read = (path) =>
    readdirSync(path)
      .filter((name) => name.startsWith("part-"))
      .flatMap((name) => readFileSync(`${path}/${name}`, "utf8").split("\n").filter(Boolean).map(JSON.parse));
  const deleted = new Set(read(`${folder}/_deletions`).map((it) => it.id));
  return read(folder).filter((it) => !deleted.has(it.id)).map((it) => row(it.stream, it.id, it.seq, it.json));
}

test(`every consumer follows streams through their lives, with the seed ${SEED}`, { timeout: 300_000 }, async (t) => {
  const scene = await startScene(t);
  const { cluster, command, failures } = scene;
  const { mirrors, copies, states, everGiven } = await startConsumers(t, scene);
  const [client, folder] = [scene.connect(), scratch()];
  const rolls = NAMES.map((_, series) => dice(series));

  const events = {
    backup: () => command("backup", "--store=s3://freshet", `--sql=${cluster.state.sql_url}`),
    failover: async () => {
      await command("cluster", "move", NAMES[0], `--to=${cluster.urls[2]}`);
      cluster.kill(new URL(cluster.urls[2]).host);
    },
    restore: () => command("restore", `--prefix=${PREFIX}1/`, "--overwrite"),
    purge: () => command("cluster", "purge", "--no-wait"),
    nothing: () => {},
  };
  for (const [event, happen] of Object.entries(events)) {
    const walk = async (name, series) => {
      for (const _ of range(STEPS_PER_ROUND)) {
        // Whatever has come of a call that was in flight at the failover, the consumers must agree with the cluster.
        await step(scene, client, name, rolls[series]).catch((error) => {
          if (event !== "failover" || !error.requestId && error.code !== "unknown") throw error;
        });
      }
    };
    const walks = () => Promise.all(NAMES.map(walk));
    await (["failover", "purge"].includes(event) ? Promise.all([walks(), happen()]) : walks().then(happen));

    let wrong;
    const compare = async () => {
      const [rows, ends] = [[], []];
      for await (const { name } of client.list(PREFIX)) {
        const { id, next } = await client.info(name);
        ends.push(`${name} ${next}`);
        for await (const { seq, value } of client.read(name)) rows.push(row(name, id, seq, value));
      }
      await command("export", PREFIX, "--format=jsonl", `--to=${folder}`);
      const checks = [
        ...Object.entries({ ...copies, "an export": () => exported(folder) }).map(([name, has]) => [name, has(), rows]),
        ...Object.entries(states).map(([name, has]) => [name, has(), ends]),
        ...Object.entries(everGiven).map(([name, has]) => [name, rows.filter((it) => has.has(it)), rows]),
      ];
      const without = (some, others) => some.filter((it) => !others.includes(it));
      wrong = checks
        .filter(([, has, right]) => !isDeepStrictEqual(has.toSorted(), right.toSorted()))
        .map(([name, has, right]) => ({ name, lacks: without(right, has), shouldLack: without(has, right) }));
      return failures.length > 0 || wrong.length === 0;
    };
    await until(compare).catch((error) => assert.ok(wrong?.length, error));
    assert.deepEqual({ event, failures, wrong }, { event, failures: [], wrong: [] });
  }
  for (const [name, { undone }] of Object.entries(mirrors)) assert.ok(undone >= 5, `${name} has seen ${undone} undos`);
});
