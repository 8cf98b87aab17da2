// What the settings in deploy/ do with a request whose node fails, against stand-ins for nodes.

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, get } from "node:http";
import * as http2 from "node:http2";
import * as net from "node:net";
import { resolve } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { scratch, until } from "../browser/rig.js";
import { range, startHaproxy, startNginx } from "./rig.js";

// Each balancer adds a listener, which ends it with this process.
process.setMaxListeners(40);

const EMPTY_HTTP2_SETTINGS = Buffer.from([0, 0, 0, 4, 0, 0, 0, 0, 0]);

/** Three servers that keep each change that they get. They hang up on requests to a path with "fatal", and never answer "/held". */
async function startStandIns(t) {
  const changes = [];
  const servers = range(3).map(() =>
    createServer(async (request, response) => {
      const body = await text(request);
      if (request.method !== "GET") changes.push(`${request.method} ${request.url} ${body}`);
      if (request.url.includes("fatal")) response.destroy();
      else if (request.url !== "/held") response.end();
    }),
  );
  await Promise.all(servers.map((server) => once(server.listen(0, "127.0.0.1"), "listening")));
  const stop = (server) => server.close().closeAllConnections();
  t.after(() => servers.forEach(stop));
  const urls = servers.map((server) => `http://127.0.0.1:${server.address().port}`);
  const nodes = urls.map((url) => ({ admin_url: url }));
  return { urls, nodes, servers, changes, stopOne: () => stop(servers[1]) };
}

for (const [name, startBalancer] of Object.entries({ HAProxy: startHaproxy, nginx: startNginx })) {
  test(`${name} passes on that a client has hung up`, { timeout: 60_000 }, async (t) => {
    const cluster = await startStandIns(t);
    // nginx would end the request by itself after a few seconds.
    const url = await startBalancer(t, cluster, (it) => it.replace(/proxy_read_timeout 6500ms/, "proxy_read_timeout 80s"));
    const held = new Promise((resolve) => {
      for (const server of cluster.servers) server.on("request", (it) => it.url === "/held" && resolve(it.socket));
    });
    const client = net.connect(Number(new URL(url).port), new URL(url).hostname);
    client.write("DELETE /held HTTP/1.1\r\nhost: node\r\n\r\n");
    const socket = await held;
    const closed = new Promise((resolve) => socket.on("close", resolve));
    client.destroy();
    await closed;
  });

  for (const method of ["DELETE", "PUT", "POST"]) {
    const body = method === "DELETE" ? "" : "record";

    test(`${name} never sends a ${method} again that a node has had`, async (t) => {
      const cluster = await startStandIns(t);
      const url = await startBalancer(t, cluster);
      const response = await fetch(`${url}/fatal`, { method, body }).catch(() => undefined);
      assert.ok(!response?.ok);
      assert.deepEqual(cluster.changes, [`${method} /fatal ${body}`]);
    });

    test(`${name} passes a ${method} on whole if a node refuses its connection`, async (t) => {
      const cluster = await startStandIns(t);
      const url = await startBalancer(t, cluster);
      cluster.stopOne();
      for (const _ of range(4)) assert.ok((await fetch(`${url}/a%2Fb`, { method, body })).ok);
      assert.deepEqual(cluster.changes, Array(4).fill(`${method} /a%2Fb ${body}`));
    });
  }
}

test("HAProxy never tells a client of HTTP/2 that a request which a node has had was not done", async (t) => {
  const cluster = await startStandIns(t);
  // The stand-in hangs up on the first bytes of a POST, in either protocol.
  const server = net.createServer((socket) =>
    socket.on("error", () => {}).on("data", (bytes) => {
      if (bytes.includes("record")) socket.destroy();
      else if (bytes.includes("GET ")) socket.end("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n");
      else if (bytes.includes("PRI ")) socket.write(EMPTY_HTTP2_SETTINGS);
    }),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const urls = Array(3).fill(`http://127.0.0.1:${server.address().port}`);
  const session = http2.connect(await startHaproxy(t, { ...cluster, urls })).on("error", () => {});
  t.after(() => session.destroy());
  const request = session.request({ ":method": "POST", ":path": "/fatal" }).on("error", () => {});
  await new Promise((resolve) => request.on("close", resolve).end("record").resume());
  assert.notEqual(request.rstCode, http2.constants.NGHTTP2_REFUSED_STREAM);
});

test("nginx sends no burst to a node that has frozen since its last checks", async (t) => {
  const cluster = await startStandIns(t);
  const tellLots = (settings) =>
    settings.replace("proxy_buffering off;", '$& proxy_set_header Lots-Left "[$$freshet_lots]";');
  const url = await startNginx(t, cluster, tellLots);
  const burst = () => Promise.all(range(200).map(() => fetch(url, { method: "POST" }).then((it) => it.text())));
  let mostLots = 0;
  cluster.servers[0].on("request", ({ headers }) => {
    mostLots = Math.max(mostLots, headers["lots-left"]?.match(/\w\w/g)?.length ?? 0);
  });
  for (const _ of range(5)) await burst();
  assert.equal(mostLots, 8);
  const held = [];
  cluster.servers[1].removeAllListeners("request").on("request", (request, response) => {
    if (request.method === "POST") response.end(`${held.push(request.headers["lots-left"])}`);
  });
  await sleep(3000);
  await burst();
  // A request's last lot is not checked. One request in 20,000 draws the frozen node nine times, and a burst would be 67.
  assert.deepEqual(held.filter((it) => it !== "[]"), []);
  assert.ok(held.length < 20, `${held.length} requests have used up their lots`);
});

/** Reads with a token in the query, from a node that answers and from one that hangs up. Returns the client's ports. */
async function readWithTokens(url) {
  const ports = [];
  for (const [path, status] of Object.entries({ sound: 200, fatal: 502 })) {
    const [response] = await once(get(`${url}/${path}?access_token=secret`, { agent: false }), "response");
    ports.push(response.socket.localPort);
    assert.equal(response.statusCode, status);
    await once(response.resume().socket, "close");
  }
  return ports;
}

test("nginx writes no token into the logs of its main file", async (t) => {
  const log = resolve(scratch(), "log");
  const withLogs = (settings) => `error_log ${log} info; access_log ${log};\n${settings}`;
  await readWithTokens(await startNginx(t, await startStandIns(t), withLogs));
  assert.doesNotMatch(readFileSync(log, "utf8"), /secret/);
});

test("HAProxy logs no token, even if it is told to log requests", async (t) => {
  let log = "";
  const syslog = createSocket("udp4", (line) => (log += line));
  await once(syslog.bind(0, "127.0.0.1"), "listening");
  t.after(() => syslog.close());
  const withLogs = (settings) =>
    settings.replace(/^defaults$/m, `$&\n log 127.0.0.1:${syslog.address().port} local0\n option httplog`);
  const ports = await readWithTokens(await startHaproxy(t, await startStandIns(t), withLogs));
  await until(() => ports.every((port) => log.includes(`:${port} `)));
  assert.doesNotMatch(log, /secret/);
});
