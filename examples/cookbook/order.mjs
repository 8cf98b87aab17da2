// An order as events: commands that cannot both win, snapshots that keep loading short, and an outbox.

import assert from "node:assert/strict";
import { Freshet } from "freshet-client";

const { FRESHET_SERVER = "http://127.0.0.1:4437", FRESHET_TOKEN: token } = process.env;
const client = new Freshet({ url: FRESHET_SERVER.split(","), token });
const shop = `cookbook/${crypto.randomUUID()}`;
const SNAPSHOT_EVERY = 3;

const apply = (order, event) =>
  event.type === "added" ? { ...order, items: order.items + 1 } : { ...order, status: event.type };

/** The order's latest snapshot, and the events since. `end` is where its stream ends. */
async function load(id) {
  let [order, end, replayed] = [{ status: "open", items: 0 }, 0, 0];
  const missing = (error) => (error.code === "not_found" ? { records: [] } : Promise.reject(error));
  const snapshots = await client.page(`${shop}/snapshots/${id}`, { last: 1 }).catch(missing);
  if (snapshots.records.length > 0) ({ order, end } = snapshots.records[0].value);
  for await (const { value, nextOffset } of client.read(`${shop}/orders/${id}`, { from: end })) {
    [order, end, replayed] = [apply(order, value), nextOffset, replayed + 1];
  }
  return { order, end, replayed };
}

/** Stores `event` if the order is open. If another command gets in first, it decides again. */
async function command(id, event) {
  for (;;) {
    const { order, end, replayed } = await load(id);
    if (order.status !== "open") return "refused";
    // The snapshot has a stream of its own, since trimming the events could take them from the outbox.
    if (replayed >= SNAPSHOT_EVERY) {
      await client.append(`${shop}/snapshots/${id}`, [{ order, end }], { create: true, trim: true });
    }
    try {
      await client.append(`${shop}/orders/${id}`, [event], { ifNext: end });
      return "done";
    } catch (error) {
      if (error.code !== "not_next") throw error;
    }
  }
}

await client.create(`${shop}/orders/1`);
await Promise.all(["tea", "milk", "jam", "bread"].map((item) => command(1, { type: "added", item })));
const outcomes = await Promise.all(["paid", "cancelled"].map((type) => command(1, { type })));
const { order, replayed } = await load(1);
assert.deepEqual([outcomes.sort(), order.items], [["done", "refused"], 4]);
assert.ok(replayed < 5);

// The events are the outbox: a worker gets each at least once, so the receiver drops repeats by their key.
// A record keeps its key when its stream is restored from a backup, which its stream's ID does not.
const mails = new Map();
const group = `${shop}/groups/mailer`;
const changes = client.work(`${shop}/orders/`, { group, keys: true, autoCommit: true });
for await (const change of changes) {
  for (const { key, value } of change.records) {
    if (value.type !== "added") mails.set(key, `Your order is ${value.type}`);
  }
  if (mails.size > 0) break; // A real worker goes on for ever.
}
assert.ok([...mails.keys()].every(Boolean));
assert.deepEqual([...mails.values()], [`Your order is ${order.status}`]);
console.log(...mails.values());
