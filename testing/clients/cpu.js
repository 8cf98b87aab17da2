// The TypeScript half of `bench.js cpu`: prints the records for each second of this process's CPU.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const [client, urls, token, streamCount, rate, seconds] = process.argv.slice(2);
const { Freshet } = await import(client);
const producer = new Freshet({ url: urls.split(","), token }).producer({ create: true });
const streams = Array.from({ length: Number(streamCount) }, () => ({ name: `devices/${randomUUID()}`, next: 0 }));

/** Appends `count` records at the rate, each to the stream that `pick` gives, and checks their numbers. */
async function measure(count, pick) {
  const [began, cpuBefore] = [performance.now(), process.cpuUsage()];
  for (let sent = 0; sent < count; await sleep(5)) {
    const due = Math.min(((performance.now() - began) / 1000) * rate, count);
    for (; sent < due; sent++) {
      const stream = pick(sent);
      const expected = stream.next++;
      const reading = { at: 1799059200000 + sent, celsius: 21.5, state: "running", site: "hall 7" };
      producer.append(stream.name, reading).then((seq) => assert.equal(seq, expected));
    }
    await producer.ready();
  }
  await producer.flush();
  const { user, system } = process.cpuUsage(cpuBefore);
  return Math.round(count / ((user + system) / 1e6));
}

console.log(await measure(streams.length, (nth) => streams[nth]));
console.log(await measure(rate * seconds, () => streams[Math.floor(Math.random() ** 2 * streams.length)]));
