// The npm producer sends a batch once it has passed 1 MiB, and drops it if that is refused.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as stock from "@durable-streams/client";
import { cluster } from "./cluster.js";

const lines = Array.from({ length: 30_000 }, (_, number) => `${number} ${"ü".repeat(50)}\n`);

for (const contentType of ["text/plain", "application/octet-stream"]) {
  test(`a burst of 30,000 lines is stored whole as ${contentType}`, { timeout: 60_000 }, async () => {
    const url = `${cluster.balancer_url}/v1/stream/burst/${contentType}`;
    const handle = await stock.DurableStream.create({ url, contentType });
    const errors = [];
    const onError = (error) => errors.push(error.message);
    const producer = new stock.IdempotentProducer(handle, "p", { onError });
    lines.forEach((line) => producer.append(line));
    await producer.flush();

    assert.deepEqual(errors, []);
    const stored = await (await stock.stream({ url, live: false })).text();
    assert.ok(stored === lines.join(""), `${stored.length} characters were stored`);
  });
}
