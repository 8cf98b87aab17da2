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
