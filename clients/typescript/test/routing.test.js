// Which addresses from a cluster's map the client is willing to call.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { until } from "../../../testing/clients/rig.js";

/** The origins that a client calls, if its map names `owner` beside a node that it may always use. */
async function originsCalled(url, owner) {
  const other = "https://other:4437";
  const shards = [owner, other].map((url, half) => ({ start: `${8 * half}`.padEnd(16, "0"), url }));
  const called = new Set();
  const fetch = async (address) => {
    called.add(new URL(address).origin);
    const map = { cluster: "c", position: 1, seed: "0".repeat(16), shards };
    return Response.json(address.endsWith("/v1/map") ? map : [{ found: {} }]);
  };
  const client = new Freshet({ url, fetch });
  await until(
    async () =>
      (await Promise.all(Array.from("abcd", (it) => client.info(it)))) && called.has(other),
  );
  return called;
}

test("the client goes neither from TLS to a plain URL, nor from afar to its own machine", async () => {
  for (const [url, owner, isCalled] of [
    ["https://balancer", "https://node:4437", true],
    ["https://balancer", "http://node:4437", false],
    ["http://balancer", "http://node:4437", true],
    ["http://balancer", "http://node:4437/elsewhere", false],
    ["http://localhost:1", "http://127.0.0.1:4437", true],
    ...["127.0.0.1", "[::1]", "0.0.0.0", "a.localhost", "[::ffff:127.0.0.1]"].map((host) => [
      "http://balancer",
      `http://${host}:4437`,
      false,
    ]),
  ]) {
    assert.equal((await originsCalled(url, owner)).has(new URL(owner).origin), isCalled, owner);
  }
});
