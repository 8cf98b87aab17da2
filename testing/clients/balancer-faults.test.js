// Each shipped balancer against each fault of one node, with writers and live readers over HTTP/1.1 and HTTP/2.
//
// The plain clients keep their connections and have no timeouts, so only the balancer and the node can move them.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import * as http from "node:http";
import * as http2 from "node:http2";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Freshet } from "../../clients/typescript/dist/index.js";
import { range, startCluster, startHaproxy, startNginx, until, values } from "./rig.js";

/** The promise: whatever happens to one node, its clients are served by another within this time. */
const LONGEST_WAIT_MS = 10_000;
/** The clients of each kind, for each balancer and protocol. It is enough for some to meet every node. */
const CLIENTS = 6;
const PAUSE_MS = 400;
const LAB_FLAGS = ["--cuttable", "--put-failure-rate=0"];
const NODE_FLAGS = ["--threads=1", "--writer-load=0", "--stop-delay=4s"];

process.setMaxListeners(50);
setMaxListeners(0);

const FAULTS = {
  "a kill": (cluster) => process.kill(cluster.nodes[0].pid, "SIGKILL"),
  "a pause": (cluster) => process.kill(cluster.nodes[0].pid, "SIGSTOP"),
  "a cut": (cluster) => cluster.cutFirst(),
  "a stop": (cluster) => process.kill(cluster.nodes[0].pid, "SIGTERM"),
};

/** Each starts a balancer, and returns its URL for each protocol. */
const BALANCERS = {
  async HAProxy(t, cluster) {
    const url = await startHaproxy(t, cluster);
    return { "HTTP/1.1": url, "HTTP/2": url };
  },
  async nginx(t, cluster) {
    // Without TLS, a port of nginx has one protocol.
    const withHttp2 = (it) => it.replace(/listen (\S+):1(\d+);/, "$& listen $1:2$2 http2;");
    const url = await startNginx(t, cluster, withHttp2);
    return { "HTTP/1.1": url, "HTTP/2": url.replace(/:1(\d+)$/, ":2$1") };
  },
  // As the chart's Service does, it steers only new connections, and never tries a second node.
  async "a balancer of connections"(t, cluster) {
    const url = await startHaproxy(t, cluster, (it) =>
      it
        .replace("default_backend nodes", "default_backend nodes_http2")
        .replace("retries 3", "retries 0")
        .replace(/^ *default-server on-marked-down.*/m, ""),
    );
    return { "HTTP/1.1": url, "HTTP/2": url };
  },
};

/** Each makes a client with one connection, which it opens again only when that has ended. */
const PROTOCOLS = {
  "HTTP/1.1"(url, common, signal) {
    const agent = new http.Agent({ keepAlive: true, maxSockets: 1 });
    signal.addEventListener("abort", () => agent.destroy());
    return (method, path, body) =>
      new Promise((resolve, reject) => {
        const answer = (it) => resolve({ status: it.statusCode, headers: it.headers, body: it });
        http.request(url + path, { method, headers: common, agent }, answer).on("error", reject).end(body);
      });
  },
  "HTTP/2"(url, common, signal) {
    let session;
    return (method, path, body) =>
      new Promise((resolve, reject) => {
        if (!session || session.closed || session.destroyed) {
          const opened = (session = http2.connect(url).on("error", () => {}));
          signal.addEventListener("abort", () => opened.destroy());
        }
        const request = session.request({ ...common, ":method": method, ":path": path });
        request.on("error", reject).on("close", () => reject(new Error("closed")));
        request.on("response", (headers) => resolve({ status: headers[":status"], headers, body: request }));
        request.end(body);
      });
  },
};

/** What one client has been served, and when. */
class Served {
  values = [];
  times = [];
  failures = [];

  note(...served) {
    this.values.push(...served);
    if (served.length > 0) this.times.push(performance.now());
  }

  longestWaitMs(since) {
    const times = [since, ...this.times.filter((time) => time > since), performance.now()];
    return Math.max(...times.slice(1).map((time, place) => time - times[place]));
  }
}

async function succeeded(answering) {
  const answer = await answering;
  if (answer.status >= 300) throw new Error(`${answer.status} ${await text(answer.body)}`);
  return answer;
}

/** Each returns one step of a plain client, which is taken again and again. */
const ROLES = {
  writer(send, stream, served) {
    let attempts = 0;
    return async () => {
      const value = attempts++;
      (await succeeded(send("POST", `/v1/stream/${stream}`, `${value}`))).body.resume();
      served.note(value);
    };
  },
  "long-poll"(send, stream, served) {
    let offset = "-1";
    return async () => {
      const answer = await succeeded(send("GET", `/v1/stream/${stream}?offset=${offset}&live=long-poll`));
      served.note(...JSON.parse((await text(answer.body)) || "[]"));
      offset = answer.headers["stream-next-offset"];
    };
  },
  SSE(send, stream, served) {
    let offset = "-1";
    return async () => {
      const answer = await succeeded(send("GET", `/v1/stream/${stream}?offset=${offset}&live=sse`));
      let [unfinished, records] = ["", []];
      for await (const piece of answer.body) {
        const events = (unfinished + piece).split("\n\n");
        unfinished = events.pop();
        for (const event of events.filter((it) => /^data:/m.test(it))) {
          const data = JSON.parse(Array.from(event.matchAll(/^data:(.*)/gm), (it) => it[1]).join(""));
          if (Array.isArray(data)) records.push(...data);
          else served.note(...records.splice(0));
          offset = data.streamNextOffset ?? offset;
        }
      }
    };
  },
};

/** Starts every kind of client behind one balancer. Readers follow the streams `sources/N`. */
async function startClients({ balancer, urls, token, direct, signal }) {
  const clients = [];
  const keepTaking = async (kind, stream, makeStep) => {
    const served = new Served();
    clients.push({ kind: `${balancer}, ${kind}`, stream, served });
    const step = makeStep(served);
    while (!signal.aborted) {
      await step().catch((error) => served.failures.push(`${error}`));
      await sleep(PAUSE_MS);
    }
  };
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const ownStreams = (kind) => range(CLIENTS).map((number) => `${balancer}/${kind}/${number}`.replaceAll(" ", "-"));
  for (const [protocol, connect] of Object.entries(PROTOCOLS)) {
    await Promise.all(ownStreams(protocol).map((stream) => direct.create(stream)));
    for (const [role, makeStep] of Object.entries(ROLES)) {
      for (const [number, own] of ownStreams(protocol).entries()) {
        const stream = role === "writer" ? own : `sources/${number}`;
        const send = connect(urls[protocol], headers, signal);
        void keepTaking(`${protocol} ${role}`, stream, (served) => makeStep(send, stream, served));
        // Balancers give connections to the nodes in turn.
        await sleep(5);
      }
    }
  }
  for (const [number, stream] of ownStreams("producer").entries()) {
    const client = new Freshet({ url: urls["HTTP/1.1"], token, direct: false, patienceMs: LONGEST_WAIT_MS });
    const producer = client.producer({ create: true });
    void keepTaking("producer", stream, (served) => async () => {
      served.note(await producer.append(stream, served.values.length));
    });
    void keepTaking("tail", `sources/${number}`, (served) => async () => {
      for await (const { value } of client.tail(`sources/${number}`, { signal })) served.note(value);
    });
  }
  return clients;
}

/** Starts a cluster, and a client that goes to a node which no fault harms. */
async function startWithSources(t) {
  const ending = new AbortController();
  t.after(() => ending.abort());
  let victim;
  // A paused node would keep the lab from ending.
  t.after(() => victim && process.kill(victim, "SIGCONT"));
  const cluster = await startCluster(t, LAB_FLAGS, NODE_FLAGS);
  const token = cluster.token();
  const direct = new Freshet({ url: cluster.urls[1], token, direct: false, patienceMs: LONGEST_WAIT_MS });
  await Promise.all(range(CLIENTS).map((number) => direct.create(`sources/${number}`)));
  return { cluster, token, direct, ending, resumeAtEnd: () => (victim = cluster.nodes[0].pid) };
}

describe("behind a balancer", () => {
  for (const [fault, cause] of Object.entries(FAULTS)) {
    test(`every client is served within 10 s of ${fault}`, { timeout: 120_000 }, async (t) => {
      const { cluster, token, direct, ending, resumeAtEnd } = await startWithSources(t);
      const { signal } = ending;
      if (fault === "a pause") resumeAtEnd();
      const sources = range(CLIENTS).map(async (number) => {
        const producer = direct.producer();
        for (let value = 0; !signal.aborted; await sleep(PAUSE_MS)) await producer.append(`sources/${number}`, value++);
      });
      const clients = [];
      for (const [balancer, startBalancer] of Object.entries(BALANCERS)) {
        // Nothing but a client's own timeout ends its connection to a frozen node there.
        if (balancer === "a balancer of connections" && fault === "a pause") continue;
        const urls = await startBalancer(t, cluster);
        clients.push(...(await startClients({ balancer, urls, token, direct, signal })));
      }
      await until(() => clients.every(({ served }) => served.times.length > 1 || served.failures.length > 0));
      assert.deepEqual(clients.flatMap(({ kind, served }) => served.failures.map((it) => `${kind}: ${it}`)), []);

      const began = performance.now();
      cause(cluster);
      await sleep(LONGEST_WAIT_MS + 3000);
      const waits = {};
      for (const { kind, served } of clients) {
        waits[kind] = Math.max(waits[kind] ?? 0, Math.round(served.longestWaitMs(began)));
      }
      const failedWrites = clients.flatMap(({ kind, served }) =>
        kind.endsWith("writer") ? served.failures.map((failure) => `${kind}: ${failure}`) : [],
      );
      ending.abort();
      await Promise.all(sources);
      t.diagnostic(`the longest waits, in ms: ${JSON.stringify(waits)}`);
      assert.deepEqual(Object.entries(waits).filter(([, wait]) => wait > LONGEST_WAIT_MS), []);
      if (fault === "a stop") assert.deepEqual(failedWrites, []);

      const check = async ({ kind, stream, served }) => {
        const seen = [...served.values];
        const stored = await values(direct.read(stream));
        assert.equal(new Set(stored).size, stored.length, `${kind} has stored a value twice`);
        // An append without an answer may have been stored or not.
        const expected = kind.endsWith("writer") ? stored.filter((it) => seen.includes(it)) : stored.slice(0, seen.length);
        assert.deepEqual(seen, expected, kind);
      };
      await Promise.all(clients.map(check));
    });
  }

  test("nginx takes no quiet live read for one at a frozen node", { timeout: 60_000 }, async (t) => {
    const { cluster, token, direct, ending } = await startWithSources(t);
    const { signal } = ending;
    const url = await startNginx(t, cluster);
    const ask = (path, body) =>
      fetch(`${url}/v1/${path}`, {
        method: body ? "POST" : "GET",
        headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
        body,
        signal,
      });
    const live = await Promise.all([ask("stream/sources/0?offset=-1&live=sse"), ask("tail", '[{"stream":"sources/0"}]')]);
    const [poll] = await Promise.all([ask("stream/sources/0?offset=now&live=long-poll"), sleep(8000)]);
    assert.equal(poll.status, 204);
    await direct.producer().append("sources/0", "needle");
    await direct.close("sources/0");
    for (const response of live) assert.match(await response.text(), /needle/);
  });
});
