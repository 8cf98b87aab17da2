// The client under a framework that replaces `fetch`, as Next.js does.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

const url = "http://127.0.0.1";

test("a fetch that keeps every answer unless it is told not to gives no stale one", async (t) => {
  const kept = new Map();
  let next = 0;
  t.mock.method(globalThis, "fetch", async (_, { body, cache }) => {
    if (cache === "no-store" || !kept.has(body)) kept.set(body, [{ found: { next: next++ } }]);
    return Response.json(kept.get(body));
  });
  const client = new Freshet({ url });
  assert.deepEqual([(await client.info("a")).next, (await client.info("a")).next], [0, 1]);
});

test("what a framework throws to stop rendering ahead of time reaches it at once", async () => {
  const signal = Object.assign(new Error("no-store fetch"), { digest: "DYNAMIC_SERVER_USAGE" });
  const client = new Freshet({ url, fetch: () => Promise.reject(signal), patienceMs: 1000 });
  await assert.rejects(client.info("a"), (error) => error === signal);
});
