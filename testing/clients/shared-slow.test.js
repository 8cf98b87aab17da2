// Shared cases that take seconds each: live views under strain, and frozen nodes.

import assert from "node:assert/strict";
import { test } from "node:test";

import { until, values } from "./rig.js";
import { runWithEachClient } from "./shared/run.js";

const viewCases = {
  async "a live view shows a slow reader the latest copy, and not each that it has missed"({ connect, direct, prefix, stream }) {
    const call = await connect();
    assert.deepEqual(await call("watch", { prefix }), []);
    let copies = 0;
    for (let value = 0; value < 20; value++) {
      await direct.append(stream, [value], { create: true });
      for await (const [latest] of direct.watch(prefix, { last: true })) if (latest?.last === value) break;
    }
    while ((await call("watch", { prefix }))[0][2] !== 19) copies++;
    assert.ok(copies < 10, `${copies} copies were out of date`);
  },

  async "no value of one stream upsets the others in a view"({ connect, cluster, direct, prefix }) {
    const call = await connect();
    const deep = (depth) => "[".repeat(depth) + "]".repeat(depth);
    const odd = [["1e999", "{}"], [deep(7000), "{}"], ["9".repeat(5000), "{}"], ['"\\"],{"', `{"a":${deep(500)},"b":1e999}`]];
    for (const [place, [last, meta]] of odd.entries()) {
      const own = `${prefix}${place}/`;
      const headers = { authorization: `Bearer ${cluster.token()}`, "content-type": "application/json", "freshet-meta": meta };
      const created = await fetch(`${cluster.urls[0]}/v1/stream/${own}odd`, { method: "PUT", headers, body: `[${last}]` });
      assert.equal(created.status, 201);
      await direct.append(`${own}plain`, [1], { create: true, meta: { records: 0 } });
      assert.deepEqual(await call("watch", { prefix: own, only: `${own}plain` }), [[`${own}plain`, { records: 0 }, 1]]);
    }
  },
};

/** The Rust client pings its connections instead. */
const frozenNodeCases = {
  async "a call leaves a frozen node for the next, and stays with one that is only slow"({ connect, network, stream }) {
    const call = await connect({ urls: network.urls.slice(0, 2) });
    network.plan('"slow"', (forward) => until(() => network.requests.some((it) => it.path === "/v1/map")).then(forward));
    assert.equal(await call("produce", { stream, value: "slow", create: true }), 0);
    assert.deepEqual(network.calls('"slow"').map((it) => it.node), [0]);
    network.broken.set(0, () => new Promise(() => {}));
    assert.equal(await beforeItsTimeout(call("produce", { stream, value: "next", create: true })), 1);
  },

  async "a call leaves a frozen node behind a balancer of connections"({ connect, network, direct, stream }) {
    const call = await connect({ urls: [await network.startBalancer()] });
    // The balancer's first connection goes to this node.
    network.broken.set(0, () => new Promise(() => {}));
    assert.equal(await beforeItsTimeout(call("produce", { stream, value: 1, create: true })), 0);
    assert.deepEqual(await values(direct.read(stream)), [1]);
  },
};

/** A call's result, which must come before a request's own timeout of 15 s has ended it. */
async function beforeItsTimeout(result) {
  const began = performance.now();
  await result;
  assert.ok(performance.now() - began < 15_000);
  return result;
}

test("every client keeps up with a view, and leaves a frozen node", { timeout: 300_000, concurrency: true }, (t) =>
  runWithEachClient(t, viewCases, frozenNodeCases),
);
