// A user of the TypeScript client: see libraries.py. A promise that is rejected ends it with an error.

import { setTimeout as sleep } from "node:timers/promises";
import { Freshet } from "../../../clients/typescript/dist/index.js";

const [prefix, urls] = process.argv.slice(2);
const client = new Freshet({ url: urls.split(","), token: process.env.FRESHET_TOKEN });
const streams = Array.from({ length: 8 }, (_, n) => `${prefix}${n}`);

function note(kind, fields) {
  console.log(JSON.stringify({ kind, t1: Number(process.hrtime.bigint()) / 1e9, ...fields }));
}

async function tail() {
  for await (const { stream, seq, value } of client.tail(streams)) note("library_record", { how: "tail", stream, seq, value });
}

async function feed() {
  for await (const change of client.feed(prefix)) {
    for (const { stream, seq, value } of change.records) note("library_record", { how: "feed", stream, seq, value });
  }
}

for (const stream of streams) await client.create(stream);
tail();
feed();
const producer = client.producer();
process.stdin.resume();
for (let value = 0; !process.stdin.readableEnded; value++) {
  for (const stream of streams) producer.append(stream, value).then((seq) => note("library_append", { stream, value, seq }));
  await sleep(250);
}
await producer.flush();
await sleep(3000); // Longer than the tails are allowed.
process.exit();
