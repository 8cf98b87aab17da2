// What probes cannot find. The shared cases have the frozen nodes that they do find.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { Freshet } from "freshet-client";

import { expectFailure } from "../../../testing/clients/expected-failure.js";
import { startCluster, until } from "../../../testing/clients/rig.js";
import { App, gist } from "./chat-rig.js";

test(
  "a call leaves a frozen node that its balancer has dropped",
  { timeout: 90_000 },
  async (t) => {
    const cluster = await startCluster(t, ["--nodes=1"]);
    const { port, hostname } = new URL(cluster.urls[0]);
    let frozen;
    const balancer = createServer((near) => {
      if (frozen) pipeline(near, connect(port, hostname), near, () => {});
      else frozen = near;
    });
    await once(balancer.listen(0, "127.0.0.1"), "listening");
    t.after(() => balancer.close() && frozen.destroy());
    const url = `http://127.0.0.1:${balancer.address().port}`;
    // The call is retried only if it leaves the node well before its timeout of 15 s.
    const client = new Freshet({ url, token: cluster.token(), patienceMs: 10_000 });
    const failure = await client.create("s").then(
      () => undefined,
      ({ code }) => code,
    );
    return expectFailure(
      "bug 755",
      "a_call_leaves_a_frozen_node_that_its_balancer_has_dropped",
      async () => assert.equal(failure, undefined, "bug 755"),
    );
  },
);

test("a writer whose call waits at a frozen node does not look dead", async (t) => {
  const cluster = await startCluster(t, ["--nodes=1"]);
  const app = new App(cluster);
  let isFrozen = true;
  const freezingOnce = async (url, init) => {
    if (isFrozen && init.body?.includes("text-delta")) {
      isFrozen = false;
      await until(() => init.signal.aborted);
    }
    return fetch(url, init);
  };
  app.routeClient = app.connect({ fetch: freezingOnce });
  const chat = await app.open();
  await chat.sendMessage({ text: "one" });
  assert.deepEqual([chat.error, gist(chat.messages)], [undefined, ["one", "ok"]]);
});
