// A user of the protocol's own npm client, as docs/protocol.md shows it: see strains/libraries.py.

import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { retryingFetch } from "../../../examples/producers/retrying-fetch.mjs";

const stock = createRequire(new URL("../../conformance/", import.meta.url))("@durable-streams/client");
const [prefix, urls] = process.argv.slice(2);
const nodes = urls.split(",");
const [balancer] = nodes;

function note(kind, fields) {
  console.log(JSON.stringify({ kind, t1: Number(process.hrtime.bigint()) / 1e9, ...fields }));
}

/** Stays with one node until that fails, and adds the token. */
async function balanced(url, options = {}) {
  const [node] = nodes;
  const headers = new Headers(options.headers);
  headers.set("Authorization", `Bearer ${process.env.FRESHET_TOKEN}`);
  let response;
  try {
    response = await fetch(`${url}`.replace(balancer, node), { ...options, headers });
    return response;
  } finally {
    if ((!response || response.status >= 500) && nodes[0] === node) nodes.push(nodes.shift());
  }
}

/** The client's reader fails with its node, and is begun again at its last offset. */
async function follow(stream, url, live) {
  let offset = "-1";
  let seq = 0;
  for (;;) {
    try {
      const response = await stock.stream({ url, offset, live, fetch: balanced });
      response.subscribeJson((batch) => {
        for (const value of batch.items) note("library_record", { how: live, stream, seq: seq++, value });
        offset = batch.offset;
      });
      await response.closed;
    } catch {
      await sleep(200);
    }
  }
}

async function use(stream) {
  const url = `${balancer}/v1/stream/${stream}`;
  const handle = await stock.DurableStream.create({ url, contentType: "application/json", fetch: balanced });
  for (const live of ["sse", "long-poll"]) follow(stream, url, live);
  const stop = new AbortController();
  const producer = new stock.IdempotentProducer(handle, crypto.randomUUID(), {
    fetch: retryingFetch({ fetch: balanced, onRetry: () => {} }),
    signal: stop.signal,
    onError: (error) => stop.abort(error),
  });
  for (let value = 0; !process.stdin.readableEnded; value++) {
    stop.signal.throwIfAborted();
    producer.append(JSON.stringify(value));
    await sleep(1000);
  }
  await producer.flush();
  stop.signal.throwIfAborted();
}

process.stdin.resume();
await Promise.all(Array.from({ length: 8 }, (_, n) => use(`${prefix}${n}`)));
await sleep(3000); // Longer than the tails are allowed.
process.exit();
