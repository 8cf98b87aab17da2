// A runtime whose `fetch` sends a request again by itself, when its connection breaks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { serve } from "../../../testing/browser/rig.js";
import { startCluster } from "../../../testing/clients/rig.js";

globalThis.Bun = {};

test("a fork that the runtime sends twice is not made again after its erasure", async (t) => {
  const { url } = await serve(t);
  const direct = new Freshet({ url });
  await direct.append("source", ["secret"], { create: true });
  let puts = 0;
  const resending = async (target, init) => {
    if (init.method === "PUT" && puts++ === 0) {
      assert.equal((await fetch(target, init)).status, 201);
      await direct.erase("fork");
    }
    return fetch(target, init);
  };
  const client = new Freshet({ url, fetch: resending });
  await assert.rejects(client.fork("fork", { source: "source" }), { code: "unknown" });
  await assert.rejects(direct.info("fork"), { code: "not_found" });
  await client.fork("fork", { source: "source" });
});

test("the same holds for a token that may only fork", async (t) => {
  const cluster = await startCluster(t);
  const direct = new Freshet({ url: cluster.urls, token: cluster.token() });
  await direct.append("source", ["secret"], { create: true });
  let puts = 0;
  const resending = async (target, init) => {
    if (init.method === "PUT" && puts++ === 0) {
      assert.equal((await fetch(target, init)).status, 201);
      await direct.erase("fork");
    }
    return fetch(target, init);
  };
  const token = cluster.token({ read: ["source"], write: [], fork: ["source", "fork"] });
  const client = new Freshet({ url: cluster.urls, token, fetch: resending });
  await assert.rejects(client.append("fork", [1], { create: true }), { code: "forbidden" });
  await assert.rejects(client.fork("fork", { source: "source" }), { code: "unknown" });
  await assert.rejects(direct.info("fork"), { code: "not_found" });
  await client.fork("fork", { source: "source" });
});
