// A plain EventSource, whose responses are cut off at every place where that makes a difference.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { openPage, serve } from "./rig.js";

// The limit ends a wait that is hopeless. It measures nothing.
const options = { timeout: 120_000 };
test("an EventSource that is cut off anywhere repeats and skips no record", options, async (t) => {
  const { url } = await serve(t);
  const send = async (method, body, headers) => {
    const request = { method, body, headers: { "Content-Type": "application/json", ...headers } };
    assert.ok((await fetch(`${url}/v1/stream/s`, request)).ok);
  };
  await send("PUT", '"before"');

  // The first response has only a control event. Each later one has a record, and is cut one byte
  // further on than the one before, until one gets through whole. The last closes the stream.
  const written = [];
  let [cut, wantsRecord, isLast] = [-1, false, false];
  async function relay(request, response) {
    if (!request.url.startsWith("/v1/")) return response.end();
    if (wantsRecord) {
      written.push(written.length);
      await send("POST", `${written.at(-1)}`, { "Stream-Closed": `${isLast}` });
    }
    const headers = { "Last-Event-ID": request.headers["last-event-id"] ?? "" };
    let events = "";
    for await (const piece of (await fetch(url + request.url, { headers })).body) {
      events += Buffer.from(piece);
      if (events.endsWith("}\n\n")) break;
    }
    const kept = cut < 0 || isLast ? events : events.slice(0, cut);
    // The bound is for a server that repeats records, whose events grow faster than the cut.
    isLast = cut++ >= events.length || cut > 500;
    wantsRecord = isLast || kept.includes("\n\n");
    response.setHeader("Content-Type", "text/event-stream").end(`retry:1\n${kept}`);
  }
  const proxy = createServer(relay).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");

  const { page, assertNoMishaps } = await openPage(t);
  await page.goto(`http://127.0.0.1:${proxy.address().port}`);
  const seen = await page.evaluate(async () => {
    const [source, seen] = [new EventSource("/v1/stream/s?offset=now&live=sse"), []];
    source.addEventListener("data", ({ data }) => seen.push(...JSON.parse(data)));
    await new Promise((resolve) => {
      source.addEventListener("control", ({ data }) => JSON.parse(data).streamClosed && resolve());
      source.onerror = () => source.readyState === source.CLOSED && resolve();
    });
    source.close();
    return seen;
  });
  assert.ok(written.length > 50);
  assert.deepEqual(seen, written);
  assertNoMishaps();
});

test("an EventSource gets the text of a stream in another charset", options, async (t) => {
  const { url } = await serve(t);
  const headers = { "Content-Type": "text/plain; charset=windows-1252" };
  const body = Buffer.from("caf\xe9 \x80", "latin1");
  assert.ok((await fetch(`${url}/v1/stream/s`, { method: "PUT", headers, body })).ok);
  const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  t.after(() => site.close());
  await once(site, "listening");

  const { page } = await openPage(t);
  await page.goto(`http://127.0.0.1:${site.address().port}`);
  const firstData = (url) =>
    new Promise((resolve) => {
      const source = new EventSource(`${url}/v1/stream/s?offset=-1&live=sse`);
      source.addEventListener("data", ({ data }) => resolve(data));
      source.onerror = () => resolve(null);
    });
  assert.equal(await page.evaluate(firstData, url), "café €");
});
