// Does the commands of shared.test.js with the TypeScript client.

import { createInterface } from "node:readline";

import { Freshet, FreshetError } from "../../../clients/typescript/dist/index.js";

const clients = new Map();
const holders = new Map();
const views = new Map();
/** For each stream whose `appendAll` awaits its values, what gives it those. */
const waiting = new Map();

async function* givenLater(stream) {
  yield* await new Promise((resolve) => waiting.set(stream, resolve));
}

const numbers = ({ first, next }) => [first, next];
const toPage = ({ records, more }) => ({ values: records.map((it) => it.value), more });
const VIEW = { meta: true, last: true, depth: 1, limit: 2 };
const toRow = ({ name, meta, last }) => [name, meta, last];
const toItem = ({ kind, stream, records, key }) => ({ [kind]: { stream, records, key } });

const commands = {
  connect: (_, { client, urls, token, patienceMs, direct }) =>
    void clients.set(client, new Freshet({ url: urls, token, patienceMs, direct })),
  produce: (client, { stream, value, create, ttlSeconds, bufferBytes }) =>
    client.producer({ create, ttlSeconds, bufferBytes }).append(stream, value),
  appendAll: (client, { stream, values, create, contentType, ttlSeconds }) =>
    client.producer({ create, contentType, ttlSeconds }).appendAll(stream, values ?? givenLater(stream)),
  give: (_, { stream, values }) => waiting.get(stream)(values),
  append: (client, { stream, records, ifNext, key, create, trim, meta, snapshot }) =>
    client.append(stream, records, { ifNext, key, create, trim, meta, snapshot }).then(numbers),
  async claim(client, { stream, holder }) {
    const claim = await client.claim(stream);
    holders.set(holder, claim);
    return { next: claim.info.next, epoch: claim.epoch };
  },
  write: (_, { holder, value }) => holders.get(holder).append(value),
  page: (client, { stream, from, before, limit, backwards }) =>
    client.page(stream, { from, before, limit, backwards }).then(toPage),
  async configure(client, { stream, ttlSeconds, retentionSeconds, keepLast }) {
    await client.configure(stream, { ttlSeconds, retentionSeconds, keepLast });
  },
  async batch(client, { items }) {
    const results = await client.batch(items.map(toItem));
    return results.map((it, place) => it?.code ?? (items[place].kind === "append" ? numbers(it) : "done"));
  },
  offsets: async (client, { items }) => (await client.batch(items.map(toItem))).map((it) => it.nextOffset),
  async tail(client, { streams }) {
    const seen = [];
    const onEnd = (_, error) => seen.push(error?.code ?? "closed");
    for await (const { value } of client.tail(streams, { onEnd })) seen.push(value);
    return seen;
  },
  create: async (client, { stream, meta }) => void (await client.create(stream, { meta })),
  mergeMeta: async (client, { stream, meta }) => void (await client.configure(stream, { meta })),
  meta: async (client, { stream }) => (await client.info(stream)).meta,
  fromSnapshot: (client, { stream }) => client.page(stream, { from: "snapshot" }).then(toPage),
  async backToSnapshot(client, { stream }) {
    const seqs = [];
    for await (const { seq } of client.read(stream, { from: "snapshot", backwards: true })) seqs.push(seq);
    return seqs;
  },
  latest: async (client, { prefix }) => (await client.latest(prefix, VIEW)).map(toRow),
  /** Gives the view's next copy, or `only` one stream of that. The first call opens it. */
  async watch(client, { prefix, only }) {
    if (!views.has(prefix)) views.set(prefix, client.watch(prefix, VIEW));
    return (await views.get(prefix).next()).value.filter(({ name }) => name === (only ?? name)).map(toRow);
  },
  fork: (client, { stream, source }) => client.fork(stream, { source }),
  erase: async (client, { stream }) => (await client.erase(stream)).deleted,
  erasePrefix: async (client, { prefix }) => (await client.erasePrefix(prefix)).deleted,
};

createInterface(process.stdin).on("line", async (line) => {
  const { id, command, ...fields } = JSON.parse(line);
  try {
    console.log(JSON.stringify({ id, value: await commands[command](clients.get(fields.client), fields) }));
  } catch (error) {
    console.log(JSON.stringify({ id, error: error instanceof FreshetError ? error.code : error.stack }));
  }
});
