// A proxy in front of the cluster, which meets the appends that a test chooses with a fault.

import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";

/** Each fault is given `forward`, which sends the append to a node, and the client's `response`. */
export const faults = {
  none: async (forward, response) => {
    const answer = await forward();
    response.writeHead(answer.status, Object.fromEntries(answer.headers));
    response.end(Buffer.from(await answer.arrayBuffer()));
  },
  refuse: (status, retryAfter) => async (_, response) => {
    response.writeHead(status, retryAfter ? { "Retry-After": retryAfter } : {}).end();
  },
  storeThenFail: (status) => async (forward, response) => {
    await forward();
    response.writeHead(status).end();
  },
  redirect: (status, url) => async (_, response) => response.writeHead(status, { Location: url() }).end(),
  hangUp: async (_, response) => response.destroy(),
  storeThenHangUp: async (forward, response) => {
    await forward();
    response.destroy();
  },
  neverAnswer: async () => {},
};

/**
 * Starts a proxy that lasts as long as the test, and returns its URL.
 *
 * `plan` maps an append's place among those that arrive to the fault for its first attempt. `nodes`
 * are URLs: as a load balancer would, the proxy goes on to the next once one has failed.
 */
export async function startProxy(context, nodes, plan, onAttempt = () => {}) {
  const places = new Map();
  let [node] = nodes;
  const server = createServer(async (request, response) => {
    const { method, url, headers } = request;
    const body = await buffer(request);
    const isFirst = !places.has(`${body}`);
    if (isFirst) places.set(`${body}`, places.size);
    const place = places.get(`${body}`);
    onAttempt(place);
    const forward = () => fetch(node + url, { method, headers, body });
    const fault = (isFirst && plan[place]) || faults.none;
    await fault(forward, response).catch(() => {
      node = nodes.at(-1);
      response.destroy();
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}
