// A runtime whose `fetch` sends a request again by itself, when its connection breaks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { serve } from "../../../testing/browser/rig.js";
import { expectFailure } from "../../../testing/clients/expected-failure.js";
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

/** A client whose first request with `text` arrives twice, with `meanwhile` between the two. */
function resendingClient(url, text, meanwhile) {
  let isDue = true;
  const resending = async (target, init) => {
    if (isDue && init.body?.includes(text)) {
      isDue = false;
      await (await fetch(target, init)).text();
      await meanwhile();
    }
    return fetch(target, init);
  };
  return new Freshet({ url, fetch: resending });
}

test("a change that the runtime sends twice is not said to be refused, and erases no later stream", async (t) => {
  const { url } = await serve(t);
  const direct = new Freshet({ url });
  const holder = await resendingClient(url, "second", () => direct.claim("doc")).claim("doc", {
    create: true,
  });
  await assert.rejects(holder.append("second"), { code: "unknown" });

  await direct.create("order");
  const payer = resendingClient(url, "paid", () => direct.delete("order"));
  await assert.rejects(payer.append("order", ["paid"]), { code: "unknown" });
  await resendingClient(url, '"delete"', () => {}).delete("doc");

  await direct.append("note", ["old"], { create: true });
  const eraser = resendingClient(url, '[{"', () =>
    direct.append("note", ["new"], { create: true }),
  );
  await assert.rejects(eraser.erase("note"), { code: "unknown" });
  assert.equal((await direct.page("note")).records[0].value, "new");
});

test("a change of metadata that the runtime sends twice undoes no later one", async (t) => {
  const { url } = await serve(t);
  const direct = new Freshet({ url });
  await direct.create("chat");
  const rename = (client, title) => client.configure("chat", { meta: { title } });
  await rename(
    resendingClient(url, "older", () => rename(direct, "newer")),
    "older",
  );
  return expectFailure("bug 756", "a_resent_change_of_metadata_undoes_no_later_one", async () =>
    assert.equal((await direct.info("chat")).meta.title, "newer", "bug 756"),
  );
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
