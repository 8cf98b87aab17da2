// A runtime whose `fetch` sends a request again by itself, when its connection breaks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { serve } from "../../../testing/browser/rig.js";
import { expectFailure } from "../../../testing/clients/expected-failure.js";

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
  const { url } = await serve(t);
  const direct = new Freshet({ url });
  await direct.append("source", ["secret"], { create: true });
  let puts = 0;
  const resending = async (target, init) => {
    if (init.method === "POST") {
      const { headers } = await fetch(target, init);
      return new Response("this token may not look a name up", { status: 403, headers });
    }
    if (init.method === "PUT" && puts++ === 0) {
      assert.equal((await fetch(target, init)).status, 201);
      await direct.erase("fork");
    }
    return fetch(target, init);
  };
  const forking = new Freshet({ url, fetch: resending }).fork("fork", { source: "source" });
  await forking.catch((error) => assert.equal(error.code, "unknown"));
  return expectFailure("bug 399", "a_token_that_may_only_fork_undoes_no_erasure", () =>
    assert.rejects(direct.info("fork"), { code: "not_found" }, "bug 399"),
  );
});
