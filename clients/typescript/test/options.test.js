// Options that the client would not act on.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Freshet } from "freshet-client";

test("a misspelt option, NaN and an invalid date are refused before any request", async () => {
  const options = { url: "http://127.0.0.1", fetch: assert.fail, patienceMs: 0 };
  const client = new Freshet(options);
  for (const [call, message] of [
    [() => new Freshet({ ...options, patience: 5 }), /no option patience;.*patienceMs/],
    [() => client.create("a", { ttl: 5 }), /no option ttl;.*ttlSeconds/],
    [() => client.create("a", { ttlSeconds: NaN }), /ttlSeconds is NaN/],
    [() => client.create("a", { expiresAt: new Date("soon") }), /expiresAt is Invalid Date/],
    [() => client.fork("a", { source: "b", at: 1 }), /no option at/],
    [() => client.producer({ create: true, retention: 5 }), /no option retention/],
    [() => client.read("a", { count: 1 }), /no option count/],
    [() => client.tail("a", { since: new Date("then") }), /since is Invalid Date/],
    [() => client.tail([{ stream: "a", from: NaN }]), /from is NaN/],
    [() => client.feed("", { position: "now" }), /no option position/],
    [() => client.work("", { group: "g", autoCommit: true, live: false }), /no option live/],
    [() => client.workInBatches("", { group: "g", lease: 3 }, () => {}), /no option lease/],
  ]) {
    await assert.rejects(async () => call(), { name: "TypeError", message });
  }
  client.read("a", { limit: undefined, last: Infinity });
});

test("a condition that a call cannot keep is refused before any request", async () => {
  const client = new Freshet({ url: "http://127.0.0.1", fetch: assert.fail, patienceMs: 0 });
  for (const call of [
    (options) => client.producer().append("a", 1, options),
    (options) => client.producer().appendAll("a", [1], options),
    (options) => client.trim("a", { before: 1, ...options }),
    ...["close", "delete", "erase", "erasePrefix"].map(
      (it) => (options) => client[it]("a", options),
    ),
  ]) {
    await assert.rejects(call({ ifNext: 3 }), /no option ifNext/);
  }
});
