// An `appendAll` whose first value comes after the cluster has forgotten other names' deletions.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { range, startCluster, until, values } from "../../../testing/clients/rig.js";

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

  await client.producer({ create: true }).appendAll("new", afterPurge());
  assert.deepEqual(await values(other.read("new")), ["first event"]);
});
