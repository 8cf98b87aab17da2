// What a producer does with records that cannot be stored.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Freshet } from "freshet-client";

const url = "http://127.0.0.1";

test("a failed append that nobody awaits is left to flush, and ends no process", async () => {
  const fetch = async () => Response.json([{ error: { code: "not_found", message: "" } }]);
  const producer = new Freshet({ url, fetch }).producer();
  for (const value of ["refused", "halted"]) {
    void producer.append("a", value);
    await assert.rejects(producer.flush(), { code: "not_found" });
  }
  // The runner fails a test in which a rejection goes unhandled.
  await setImmediate();
});

test("an error with properties, and headers that are no plain object, are refused", async () => {
  const client = new Freshet({ url, fetch: assert.fail, patienceMs: 0 });
  const error = Object.assign(new Error("no such file"), { code: "ENOENT" });
  for (const [value, headers] of [
    [error],
    [{ steps: [{ error }] }],
    [1, new Map([["a", "b"]])],
    [1, new Headers({ a: "b" })],
  ]) {
    await assert.rejects(client.producer().append("a", value, { headers }), { code: "invalid" });
    await assert.rejects(client.append("a", [value], { headers }), /cannot hold|plain object/);
  }
});

test("neither a later append nor a flush passes the values that appendAll was given", async () => {
  const stored = [];
  const answer = ({ append }) =>
    append
      ? { appended: { first: stored.push(...append.records) - append.records.length } }
      : { looked_up: { last_deletion: "0.0" } };
  const fetch = async (_, { body }) => Response.json(JSON.parse(body).map(answer));
  const producer = new Freshet({ url, fetch }).producer();
  await Promise.all([
    producer.appendAll("a", [1]),
    producer.appendAll("a", new Set([2])),
    producer.append("a", 3),
  ]);
  void producer.appendAll("a", new Set([4, 5]));
  await producer.flush();
  assert.deepEqual(stored, [1, 2, 3, 4, 5]);
});
