// A proxy in front of each node, which records a client's requests and puts faults in their way.

import { once } from "node:events";
import * as http from "node:http";
import * as http2 from "node:http2";
import * as net from "node:net";
import { pipeline } from "node:stream";
import { buffer } from "node:stream/consumers";

const FORWARDED = /^(authorization|content-type|prefer|freshet-|stream-)/;

/** A fault is given `forward`, which asks the node. It returns the answer, or nothing to break the request. */
export const faults = {
  none: (forward) => forward(),
  refuse: async () => ({ status: 429 }),
  loseRequest: async () => {},
  loseAnswer: async (forward) => void (await forward()),
  /** The node has the request, and then `meanwhile` happens before the client learns of the break. */
  loseAnswerWhile: (meanwhile) => async (forward) => void (await forward().then(meanwhile)),
};

export async function startNetwork(test, cluster, speaksHttp2) {
  const network = {
    /** The proxies, in the order of the nodes. The map that they give names them in place of the nodes. */
    urls: [],
    /** Each has the place of its `node`, its `path`, its `text`, `hasToken`, and `send` for a late copy. */
    requests: [],
    /** The requests for changes and reads, with `text` in them. */
    calls: (text = "") => network.requests.filter((it) => it.path !== "/v1/map" && it.text.includes(text)),
    /** Has the next requests with `text` in them meet these faults. The array shrinks as they do. */
    plan: (text, ...planned) => plans.set(text, planned).get(text),
    /** For a node's place, the fault that all of its requests meet. */
    broken: new Map(),
    /** A larger request gets 413, as from an ingress. */
    maxBodyBytes: Infinity,
    editMap: (map) => map,
    /** The sockets, or the streams of HTTP/2, with an open response to `/v1/watch`. */
    watches: new Set(),
    /** Starts a balancer that gives each connection to the next proxy in turn, and returns its URL. */
    async startBalancer() {
      let connections = 0;
      const balancer = net.createServer((near) => {
        const { port, hostname } = new URL(network.urls[connections++ % network.urls.length]);
        pipeline(near, net.connect(port, hostname), near, () => {});
      });
      await once(balancer.listen(0, "127.0.0.1"), "listening");
      test.after(() => balancer.close());
      return `http://127.0.0.1:${balancer.address().port}`;
    },
    /** Ends these nodes' connections, and has their addresses answer 401. Returns the requests that get that. */
    async giveToStranger(nodes) {
      const heard = [];
      for (const node of nodes) strangers.set(node, heard);
      const open = nodes.flatMap((node) => socketsByNode[node]).filter((socket) => !socket.destroyed);
      await Promise.all(open.map((socket) => once(socket.destroy(), "close")));
      return heard;
    },
  };
  const strangers = new Map();
  const socketsByNode = cluster.urls.map(() => []);
  const plans = new Map();

  async function serve(node, request, response) {
    const hasToken = "authorization" in request.headers;
    if (strangers.has(node)) {
      strangers.get(node).push({ path: request.url, hasToken });
      return response.writeHead(401).end();
    }
    const body = await buffer(request);
    if (body.length > network.maxBodyBytes) return response.writeHead(413).end();
    const headers = Object.entries(request.headers).filter(([name]) => FORWARDED.test(name));
    const send = async () => {
      const init = { method: request.method, headers, body: body.length > 0 ? body : undefined };
      const answer = await fetch(cluster.urls[node] + request.url, init);
      const kept = [...answer.headers].filter(([name]) => FORWARDED.test(name));
      const isEndless = request.url === "/v1/watch" && answer.ok;
      const { status } = answer;
      return { status, headers: Object.fromEntries(kept), body: isEndless ? answer.body : await buffer(answer.body ?? []) };
    };
    const text = decodeURIComponent(request.url) + body.toString("latin1");
    network.requests.push({ node, path: request.url, text, send, hasToken });
    const [, planned] = [...plans].find(([wanted, left]) => left.length > 0 && text.includes(wanted)) ?? [];
    const answer = await (network.broken.get(node) ?? planned?.shift() ?? faults.none)(send);
    if (!answer) return (request.stream ?? request.socket).destroy(new Error("lost"));
    if (request.url === "/v1/map" && answer.status === 200) {
      const map = JSON.parse(answer.body);
      for (const shard of map.shards) shard.url = network.urls[cluster.urls.indexOf(shard.url)] ?? null;
      answer.body = JSON.stringify(network.editMap(map));
    }
    response.writeHead(answer.status, answer.headers);
    if (!(answer.body instanceof ReadableStream)) return response.end(answer.body);
    const carrier = request.stream ?? request.socket;
    network.watches.add(carrier.once("close", () => network.watches.delete(carrier)));
    pipeline(answer.body, response, () => {});
  }

  for (const node of cluster.urls.keys()) {
    const server = (speaksHttp2 ? http2 : http).createServer((request, response) => {
      serve(node, request, response).catch(() => response.destroy());
    });
    server.keepAliveTimeout = 0;
    const sockets = socketsByNode[node];
    server.on("connection", (socket) => sockets.push(socket));
    await once(server.listen(0, "127.0.0.1"), "listening");
    test.after(() => {
      server.close();
      for (const socket of sockets) socket.destroy();
    });
    network.urls.push(`http://127.0.0.1:${server.address().port}`);
  }
  return network;
}
