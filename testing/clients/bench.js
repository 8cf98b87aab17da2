// Measures the clients, and what load balancers add to a record's way. It asserts no speed.
//
//   node testing/clients/bench.js conversations    one record to each of 10,000 streams, by each client
//   node testing/clients/bench.js balancers        from a token's append to its reader
//   node testing/clients/bench.js cpu [CHECKOUT]   records for a second of a client's CPU, on sparse streams,
//                                                  in turns with the built clients of another checkout
//
// Run scripts/clients first. FRESHET_BIN and FRESHET_LAB_BIN name other builds, such as a release.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createRequire } from "node:module";
import { fileURLToPath } from "node:url";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Freshet } from "../../clients/typescript/dist/index.js";
import { ROOT, pythonEnvironment, range, startCluster, startHaproxy, startNginx } from "./rig.js";

const CONVERSATIONS = 10_000;
const ROUNDS = 5;
const cleanups = [];
const run = { after: (cleanup) => cleanups.push(cleanup) };

/** Each client writes twice to new streams: once to create them, and once more. */
async function conversations(cluster) {
  const [url] = cluster.urls;
  const token = cluster.token();
  const python = (kind) => async (prefix) => {
    const script = fileURLToPath(new URL("bench.py", import.meta.url));
    const args = [script, kind, url, token, prefix, CONVERSATIONS];
    const { stdout } = await promisify(execFile)("python3", args, { env: pythonEnvironment() });
    return stdout.trim().split("\n").map(Number);
  };
  async function timeTwice(prefix, append) {
    const seconds = [];
    for (const _ of range(2)) {
      const began = performance.now();
      await Promise.all(range(CONVERSATIONS).map((n) => append(prefix + n, { say: "hello" })));
      seconds.push((performance.now() - began) / 1000);
    }
    return seconds;
  }
  function typescript(prefix) {
    const producer = new Freshet({ url, token }).producer({ create: true });
    return timeTwice(prefix, (stream, value) => producer.append(stream, value));
  }
  function stock(prefix) {
    const { DurableStream } = createRequire(`${ROOT}/testing/conformance/`)("@durable-streams/client");
    const headers = { authorization: `Bearer ${token}`, "freshet-create": "true" };
    return timeTwice(prefix, (stream, value) => {
      const options = { url: `${url}/v1/stream/${stream}`, headers, contentType: "application/json" };
      return new DurableStream(options).append(JSON.stringify(value));
    });
  }

  const writers = { typescript, asyncio: python("asyncio"), plain: python("plain"), stock };
  for (const round of range(ROUNDS)) {
    for (const [name, write] of Object.entries(writers)) {
      const prefix = `${name}/${round}/`;
      const [created, appended] = await write(prefix);
      let whole = 0;
      for await (const { next } of new Freshet({ url, token }).list(prefix)) whole += next === 2;
      assert.equal(whole, CONVERSATIONS);
      console.log(`${name}: ${created.toFixed(2)} s to new streams, ${appended.toFixed(2)} s again`);
    }
  }
}

/** Each client creates its streams with a record each, and then appends to them unevenly, at a steady rate. */
async function cpu(cluster) {
  const checkouts = [ROOT, ...process.argv.slice(3)];
  const loads = [
    ["typescript", 50_000, 20_000],
    ["typescript", 10_000, 2000],
    ["asyncio", 20_000, 5000],
    ["asyncio", 5000, 1000],
    ["plain", 20_000, 5000],
    ["plain", 5000, 1000],
  ];
  for (const [kind, streams, rate] of loads) {
    for (const checkout of range(3).flatMap(() => checkouts)) {
      const env = pythonEnvironment();
      env.PYTHONPATH = `${checkout}/clients/python/src:${env.PYTHONPATH}`;
      const [command, script, client] =
        kind === "typescript"
          ? ["node", "cpu.js", `${checkout}/clients/typescript/dist/index.js`]
          : ["python3", "cpu.py", kind];
      const args = [`${ROOT}/testing/clients/${script}`, client, cluster.urls[0], cluster.token(), streams, rate, 8];
      const [created, again] = (await promisify(execFile)(command, args, { env })).stdout.split("\n");
      console.log(`${kind} at ${rate}/s, ${checkout}: ${created} to new streams, ${again} again`);
    }
  }
}

/** One writer goes straight to a node, and readers on every route time the same tokens. */
async function balancers(cluster) {
  const without = (line) => (settings) => settings.replace(line, "");
  const routes = {
    "no balancer": cluster.urls[0],
    "HAProxy without http-no-delay": await startHaproxy(run, cluster, without("option http-no-delay")),
    "deploy/haproxy.cfg": await startHaproxy(run, cluster),
    "nginx with buffering": await startNginx(run, cluster, without("proxy_buffering off;")),
    "nginx with buffering and HTTP/1.0": await startNginx(
      run,
      cluster,
      without(/proxy_buffering off;|proxy_http_version 1.1;/g),
    ),
    "deploy/nginx.conf": await startNginx(run, cluster),
  };
  const token = cluster.token();
  const writer = new Freshet({ url: cluster.urls, token });
  const readers = {
    async *tail(url, stream) {
      for await (const { value } of new Freshet({ url, token }).tail(stream)) yield value;
    },
    async *sse(url, stream) {
      const headers = { authorization: `Bearer ${token}` };
      const response = await fetch(`${url}/v1/stream/${stream}?offset=-1&live=sse`, { headers });
      let unfinished = "";
      for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
        const lines = (unfinished + text).split("\n");
        unfinished = lines.pop();
        for (const line of lines) if (/^data: ?\[/.test(line)) yield* JSON.parse(line.slice(5));
      }
    },
  };
  async function* tokens() {
    await sleep(500);
    for (const _ of range(300)) yield await sleep(30).then(() => performance.now());
  }

  for (const round of range(3)) {
    const stream = `tokens/${round}`;
    await writer.create(stream);
    const time = async (route, reader) => {
      const delays = [];
      for await (const sentAt of readers[reader](routes[route], stream)) {
        delays.push(performance.now() - sentAt);
      }
      delays.sort((a, b) => a - b);
      const at = (share) => delays[Math.floor(share * delays.length)].toFixed(0);
      return `${route}, ${reader}: p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, of ${delays.length}`;
    };
    const lines = Object.keys(routes).flatMap((route) => [time(route, "tail"), time(route, "sse")]);
    await writer.producer().appendAll(stream, tokens());
    await sleep(500);
    await writer.close(stream);
    console.log((await Promise.all(lines)).join("\n"));
  }
}

const measure = { conversations, balancers, cpu }[process.argv[2]];
assert.ok(measure, "give conversations, balancers or cpu");
try {
  await measure(await startCluster(run, [], ["--threads=4"]));
} finally {
  await Promise.all(cleanups.map((cleanup) => cleanup()));
}
