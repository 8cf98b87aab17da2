// Measures the AI SDK's transport on three nodes with the stand-in store. It asserts no speed.
//
//   node testing/clients/bench-chats.js first-token    beside an append, in a new chat and in one that exists
//   node testing/clients/bench-chats.js loading        the newest 20 messages of 20 and of 10,000 turns
//
// Run scripts/clients first. FRESHET_BIN and FRESHET_LAB_BIN name other builds, such as a release.

import assert from "node:assert/strict";

import { FreshetChatTransport, storeAnswer } from "../../clients/typescript/dist/ai.js";
import { Freshet } from "../../clients/typescript/dist/index.js";
import { range, startCluster } from "./rig.js";

const ROUNDS = 100;
const cleanups = [];
const cluster = await startCluster({ after: (cleanup) => cleanups.push(cleanup) });
const connect = () => new Freshet({ url: cluster.urls, token: cluster.token() });
const server = connect();
const question = (id) => ({ id, role: "user", parts: [{ type: "text", text: "Why?" }] });
const words = (count) => [
  { type: "start" },
  { type: "text-start", id: "0" },
  ...range(count).map(() => ({ type: "text-delta", id: "0", delta: "word " })),
  { type: "text-end", id: "0" },
];

/** Runs the cases in turn, and prints the times that they return. */
async function compare(cases) {
  const times = Object.fromEntries(Object.keys(cases).map((name) => [name, []]));
  for (const _ of range(ROUNDS)) {
    for (const [name, run] of Object.entries(cases)) times[name].push(await run());
  }
  for (const [name, all] of Object.entries(times)) {
    const at = (part) => all.sort((a, b) => a - b)[Math.floor(part * all.length)].toFixed(1);
    console.log(`${name}: median ${at(0.5)} ms, p90 ${at(0.9)} ms`);
  }
}

async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

/** The model answers at once, and the route is called without HTTP. */
async function firstToken() {
  let stored;
  async function route(_, { body }) {
    const { id, messages } = JSON.parse(body);
    const turn = { stream: `chats/${id}`, message: messages[0], answer: () => words(1) };
    const begun = await storeAnswer({ producer: server.producer({ create: true }), ...turn });
    stored = begun.stored;
    return begun.response;
  }
  const transport = new FreshetChatTransport({ client: connect(), fetch: route });
  async function ask(chatId) {
    const ms = await timed(async () => {
      const messages = [question(crypto.randomUUID())];
      for await (const chunk of await transport.sendMessages({ chatId, messages })) {
        if (chunk.type === "text-delta") return;
      }
      assert.fail("the answer has no token");
    });
    await stored;
    return ms;
  }
  const names = range(20).map(() => crypto.randomUUID());
  const any = () => names[Math.floor(Math.random() * names.length)];
  await Promise.all(names.map((name) => server.create(`chats/${name}`)));
  await Promise.all(names.map((name) => server.create(`plain/${name}`)));
  await compare({
    "an append": () => timed(() => server.producer().append(`plain/${any()}`, "word")),
    "a new chat's first token": () => ask(crypto.randomUUID()),
    "a later first token": () => ask(any()),
  });
}

async function loading() {
  const cases = {};
  for (const turns of [20, 10_000]) {
    const id = crypto.randomUUID();
    const ask = async (number) => {
      const turn = { stream: `chats/${id}`, message: question(`q${number}`), answer: () => words(200) };
      await (await storeAnswer({ producer: server.producer({ create: true }), ...turn })).stored;
    };
    // The last turns are written one at a time, as a user's are.
    for (let done = 0; done < turns; ) {
      const count = Math.max(Math.min(100, turns - 20 - done), 1);
      await Promise.all(range(count).map((number) => ask(done + number)));
      done += count;
    }
    const transport = new FreshetChatTransport({ client: connect() });
    const load = async () => assert.equal((await transport.loadPage(id)).messages.at(-2).id, `q${turns - 1}`);
    cases[`the newest 20 of ${turns} turns`] = () => timed(load);
    const all = async () => assert.equal((await transport.loadMessages(id)).length, 2 * turns);
    console.log(`all of ${turns} turns: ${(await timed(all)).toFixed(0)} ms`);
  }
  await compare(cases);
}

try {
  await { "first-token": firstToken, loading }[process.argv[2]]();
} finally {
  await Promise.all(cleanups.map((cleanup) => cleanup()));
}
