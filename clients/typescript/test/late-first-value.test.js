// An `appendAll` whose first value comes after the cluster has forgotten other names' deletions.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { expectFailure } from "../../../testing/clients/expected-failure.js";
import { range, startCluster, until } from "../../../testing/clients/rig.js";

test("an appendAll creates a new stream after a purge", { timeout: 180_000 }, async (t) => {
  const cluster = await startCluster(t);
  const other = new Freshet({ url: cluster.urls, token: cluster.token() });
  let answers = 0;
  const counting = (url, init) => fetch(url, init).finally(() => answers++);
  const client = new Freshet({ url: cluster.urls, token: cluster.token(), fetch: counting });
  const headers = { authorization: `Bearer ${cluster.token({ admin: true })}` };
  const purge = async (method) =>
    (await fetch(`${cluster.nodes[0].admin_url}/purge`, { method, headers })).json();

  async function* afterPurge() {
    await until(() => answers > 0);
    // So many names that every shard has a deletion.
    const streams = range(500).map((number) => `other/${number}`);
    await other.batch(
      streams.flatMap((stream) => [{ create: { stream } }, { delete: { stream } }]),
    );
    await purge("POST");
    await until(async () => (await purge("GET")).completed);
    yield "first event";
  }

  const stored = client.producer({ create: true }).appendAll("new", afterPurge());
  await expectFailure("bug 443", "an_append_all_creates_a_new_stream_after_a_purge", async () => {
    assert.notEqual(await stored.catch((error) => error.code), "not_found", "bug 443");
    await stored;
  });
});
