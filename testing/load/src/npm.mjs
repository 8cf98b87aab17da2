// The protocol's own producers from npm, one for each token, run by `npm.rs`.
//
// They append until standard input ends. Then their streams are read back, and one line of JSON
// says what became of the records.
import { DurableStream, IdempotentProducer } from "@durable-streams/client";
import { setTimeout as sleep } from "node:timers/promises";

const APPEND_EVERY_MS = 200;
const TIMEOUT_MS = 30_000;
const RETRY_AFTER_MS = 100;

const { urls, tokens, name } = JSON.parse(process.env.FRESHET_LAB_PLAN);
const tally = { producers: tokens.length, sent: 0, stored: 0, refused: 0, wrong: [] };
let isOver = false;
process.stdin.on("end", () => (isOver = true)).resume();

/** A `fetch` that goes on to the next node after a broken connection, and returns any answer. */
function balanced(node) {
  return async (url, options) => {
    for (;;) {
      const tried = node;
      try {
        const signal = AbortSignal.timeout(TIMEOUT_MS);
        const target = url.replace(urls[0], urls[tried % urls.length]);
        const response = await fetch(target, { ...options, signal });
        return new Response((await response.text()) || null, response);
      } catch {
        node = tried + 1;
        await sleep(RETRY_AFTER_MS);
      }
    }
  };
}

const isRefusal = (response) => response.status === 429 || response.status === 503;

async function retryUntilDone(request) {
  let response;
  while (isRefusal((response = await request()))) await sleep(RETRY_AFTER_MS);
  if (!response.ok) throw new Error(`got ${response.status}: ${await response.text()}`);
  return response;
}

async function produce(token, index) {
  const [url, send] = [`${urls[0]}/v1/stream/${name}-${index}`, balanced(index)];
  const headers = { "content-type": "application/json", ...(token && { authorization: token }) };
  await retryUntilDone(() => send(url, { method: "PUT", headers }));

  let [sent, refused] = [0, 0];
  const counting = async (...request) => {
    const response = await send(...request);
    refused += isRefusal(response);
    return response;
  };
  const stream = new DurableStream({ url, headers, contentType: "application/json" });
  let onError;
  const failed = new Promise((resolve) => (onError = resolve));
  const producer = new IdempotentProducer(stream, "npm", { fetch: counting, onError });
  for (; !isOver; await sleep(APPEND_EVERY_MS)) producer.append(JSON.stringify(sent++));
  // After a failure, `flush` may never return.
  const error = await Promise.race([failed, producer.flush()]);

  let stored = 0;
  for (let offset = "-1", isUpToDate = false; !isUpToDate; ) {
    const response = await retryUntilDone(() => send(`${url}?offset=${offset}`, { headers }));
    for (const record of await response.json()) {
      if (record !== stored++) throw new Error(`record ${record} came where ${stored - 1} was due`);
    }
    offset = response.headers.get("stream-next-offset");
    isUpToDate = response.headers.has("stream-up-to-date");
  }
  if (stored > sent || (stored < sent && refused === 0)) {
    throw new Error(`${stored} of ${sent} records are stored, with no refusal (${error})`);
  }
  tally.sent += sent;
  tally.stored += stored;
  tally.refused += refused;
}

const note = (error) => tally.wrong.push(`${name}: ${error}`);
await Promise.all(tokens.map((token, index) => produce(token, index).catch(note)));
process.stdout.write(JSON.stringify(tally), () => process.exit());
