// A client that several requests share, in a runtime that ends each request's work with it.

import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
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

test("a producer refuses at once any request but the first that has used it", async (t) => {
  // As in Cloudflare Workers, a response's body belongs to the request that has made it.
  const request = new AsyncLocalStorage();
  const Plain = Response;
  t.after(() => (globalThis.Response = Plain));
  globalThis.Response = class extends Plain {
    #maker = request.getStore();
    clone() {
      assert.equal(request.getStore(), this.#maker);
    }
  };
  const answers = [{ looked_up: { last_deletion: "0.0" } }, { appended: { first: 7 } }];
  const fetch = async () => Plain.json([answers.shift()]);
  const producer = new Freshet({ url: "http://127.0.0.1", fetch, patienceMs: 0 }).producer();
  const stored = request.run("first", () => producer.append("a", 1));
  await request.run("second", async () => {
    const calls = [producer.append("a", 2), producer.appendAll("a", [3]), producer.flush()];
    const refusal = { code: "invalid", message: /another request/ };
    await Promise.all([...calls, producer.ready()].map((it) => assert.rejects(it, refusal)));
  });
  assert.equal(await stored, 7);
  await request.run("first", () => producer.flush());
});
