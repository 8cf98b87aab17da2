// y-durable-streams keeps a Yjs document in a stream, and does arithmetic on its offsets.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { YjsProvider } from "@durable-streams/y-durable-streams";
import { YjsServer } from "@durable-streams/y-durable-streams/server";
import * as Y from "yjs";
import { cluster } from "./cluster.js";

const SNAPSHOT_BYTES = 1000;

/** Opens the document, and waits until it has caught up with the stream. */
async function open(context, baseUrl) {
  const doc = new Y.Doc();
  const provider = new YjsProvider({ doc, baseUrl, docId: "notes" });
  context.after(() => provider.destroy());
  if (!provider.synced) await once(provider, "synced");
  return { text: doc.getText("body"), provider };
}

async function untilSnapshot(baseUrl) {
  for (;;) {
    const answer = await fetch(`${baseUrl}/docs/notes?offset=snapshot`, { redirect: "manual" });
    if (answer.headers.get("location").includes("_snapshot")) return;
    await sleep(20);
  }
}

test("a document keeps the first edit after its snapshot", { timeout: 60_000 }, async (context) => {
  const dsServerUrl = cluster.balancer_url;
  const server = new YjsServer({ port: 0, dsServerUrl, compactionThreshold: SNAPSHOT_BYTES });
  await server.start();
  context.after(() => void server.stop());
  const baseUrl = `${server.url}/v1/yjs/test`;

  const author = await open(context, baseUrl);
  author.text.insert(0, "x".repeat(SNAPSHOT_BYTES));
  await author.provider.flush();
  await untilSnapshot(baseUrl);
  author.text.insert(0, "the edit");
  await author.provider.flush();

  const latecomer = await open(context, baseUrl);
  assert.equal(latecomer.text.toString(), author.text.toString());
});
