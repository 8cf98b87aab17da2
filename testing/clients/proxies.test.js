// Live reads through a proxy that nobody has set up for them.

import assert from "node:assert/strict";
import { test } from "node:test";

import { startCluster, startNginx } from "./rig.js";

/** Returns a function that reads the response until it has had this text. */
function reading(response) {
  assert.match(response.headers.get("cache-control"), /no-transform/);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  return async (wanted) => {
    while (!text.includes(wanted)) {
      const { done, value } = await reader.read();
      assert.ok(!done, text);
      text += value;
    }
  };
}

// A proxy that buffers would pass the events on when they end, after 50 s or more.
test("nginx as it comes passes live reads on, and a quiet one is not silent", { timeout: 120_000 }, async (t) => {
  const cluster = await startCluster(t);
  const asItComes = (settings) =>
    `server { ${settings.match(/listen \S+;/)[0]} location / { proxy_pass ${cluster.urls[0]}; } }`;
  const url = await startNginx(t, cluster, asItComes);
  const headers = { authorization: `Bearer ${cluster.token()}`, "content-type": "application/json" };
  const signal = AbortSignal.timeout(45_000);
  const send = (method, path, body) => fetch(`${url}/v1/${path}`, { method, headers, body, signal });
  assert.ok((await send("PUT", "stream/s")).ok);
  const events = reading(await send("GET", "stream/s?offset=-1&live=sse"));
  const tail = reading(await send("POST", "tail", '[{"stream": "s"}]'));
  assert.ok((await send("POST", "stream/s", '"needle"')).ok);
  await events("needle");
  await tail("needle");
  await events("\n\n:\n\n");
});
