// A client that several requests share, in a runtime that ends each request's work with it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { range, until } from "../../../testing/clients/rig.js";

globalThis.EdgeRuntime = "edge-runtime";

test("in a serverless runtime no call waits for another's token or turn", async () => {
  const begun = { token: 0, fetch: 0 };
  const onceAllHaveBegun = (step, result) => async () => {
    begun[step]++;
    await until(() => begun[step] >= 100);
    return result();
  };
  const token = onceAllHaveBegun("token", () => "token");
  const fetch = onceAllHaveBegun("fetch", () => Response.json([{ found: { next: 0 } }]));
  const client = new Freshet({ url: "http://127.0.0.1", token, fetch, patienceMs: 0 });
  await Promise.all(range(100).map(() => client.info("a")));
  await client.info("a");
  assert.deepEqual(begun, { token: 100, fetch: 101 });
});
