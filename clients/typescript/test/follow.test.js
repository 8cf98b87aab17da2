// `follow`, whose calls share one tail.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Freshet } from "freshet-client";

import { range, startCluster, until, values } from "../../../testing/clients/rig.js";

test("followers", { timeout: 180_000 }, async (t) => {
  const cluster = await startCluster(t);
  const writer = new Freshet({ url: cluster.urls, token: cluster.token() });
  const producer = writer.producer({ create: true });

  /** A client, and the names in each of its tails that is open. */
  function watched(token = cluster.token()) {
    const tails = new Set();
    const watching = (url, init) => {
      if (url.endsWith("/tail")) {
        const names = JSON.parse(init.body).map(({ stream }) => stream);
        tails.add(names);
        init.signal.addEventListener("abort", () => tails.delete(names));
        assert.equal(tails.size, 1, "the client has one tail at a time");
      }
      return fetch(url, init);
    };
    const tailed = () => `${[...tails].flat().sort()}`;
    return { client: new Freshet({ url: cluster.urls, token, fetch: watching }), tailed };
  }

  await t.test("followers of one stream each get their own copy of a deep record", async () => {
    await writer.create("deep");
    const { client, tailed } = watched();
    const firsts = range(2).map(async () => {
      for await (const { value } of client.follow("deep")) return value;
    });
    await until(() => tailed() === "deep");
    const headers = {
      authorization: `Bearer ${cluster.token()}`,
      "content-type": "application/json",
    };
    const body = "[".repeat(20_000) + "]".repeat(20_000);
    await fetch(`${cluster.urls[0]}/v1/stream/deep`, { method: "POST", headers, body });
    const [one, other] = await Promise.all(firsts);
    assert.ok(one[0] !== other[0] && one[0].length === 1);
  });

  await t.test("streams are added to one tail and removed from it", async () => {
    const { client, tailed } = watched();
    await Promise.all(["a", "b"].map((name) => writer.create(name)));
    const stop = new AbortController();
    const a = values(client.follow("a", { signal: stop.signal })).catch(({ name }) => name);
    await until(() => tailed() === "a");
    const b = values(client.follow("b"));
    await until(() => tailed() === "a,b");
    stop.abort();
    await until(() => tailed() === "b");
    await producer.append("b", 1);
    await writer.close("b");
    assert.deepEqual([await a, await b, tailed()], ["AbortError", [1], ""]);
  });

  await t.test("a slow reader, a deletion and a narrower token affect no other", async () => {
    let read = ["apart/"];
    const { client, tailed } = watched(() => cluster.token({ read, seconds: 1 }));
    const names = ["deleted", "denied", "quick", "slow"].map((name) => `apart/${name}`);
    await Promise.all(names.map((name) => writer.create(name)));
    const outcomes = names.slice(0, 3).map((it) => values(client.follow(it)).catch((e) => e.code));
    const slow = client.follow("apart/slow");
    const first = slow.next();
    await until(() => tailed() === `${names}`);
    await producer.appendAll("apart/slow", range(3000));
    await writer.delete("apart/deleted");
    await outcomes[0];
    read = ["apart/quick", "apart/slow"];
    await until(() => tailed() === "apart/quick");
    await producer.append("apart/quick", 1);
    await Promise.all(read.map((name) => writer.close(name)));
    assert.deepEqual(await Promise.all(outcomes), ["not_found", "forbidden", [1]]);
    assert.deepEqual([(await first).value.value, ...(await values(slow))], range(3000));
  });

  await t.test("each gets every record once, as others come and go and the node dies", async () => {
    const { client } = watched();
    const names = range(5).map((number) => `busy/${number}`);
    await Promise.all(names.map((name) => writer.create(name)));
    const followers = [];
    for (const round of range(30)) {
      const name = names[round % names.length];
      followers.push(values(client.follow(name)));
      if (round === 15) cluster.kill(cluster.urls[0]);
      await Promise.all(names.map((each) => producer.append(each, round)));
    }
    await Promise.all(names.map((name) => writer.close(name)));
    for (const got of await Promise.all(followers)) assert.deepEqual(got, range(30));
  });

  await t.test("a tail gives its start to a stream that has none of its own", async () => {
    await writer.append("unsaved", [1, 2], { create: true, close: true });
    const tail = writer.tail([{ stream: "unsaved", from: undefined }], { last: 1 });
    assert.deepEqual(await values(tail), [2]);
  });

  await t.test("a stream does not expire while its follower works through a backlog", async () => {
    await writer.append("brief", range(40), { create: true, ttlSeconds: 3 });
    for await (const { seq } of watched().client.follow("brief")) {
      if (seq === 39) break;
      await sleep(130);
    }
    await writer.info("brief");
  });
});
