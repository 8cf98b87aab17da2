// A seeded search over two tabs of a chat. FRESHET_CHAT_SEEDS=500 tries more seeds than the usual few.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { range, startCluster } from "../../../testing/clients/rig.js";
import { App, call, callsIn, decide, gist, words } from "./chat-rig.js";

const SEEDS = Number(process.env.FRESHET_CHAT_SEEDS ?? 8);
const STEPS = 14;
const FAULTS = [
  "none",
  "none",
  "none",
  "stop",
  "resume",
  "failed post",
  "dead route",
  "failed model",
];

async function search(app, seed, log) {
  let draws = 0;
  const draw = () => createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32LE();
  const pick = (choices) => choices[draw() % choices.length];
  let fault;
  const route = (url, init) =>
    fault === "failed post" ? new Response("down", { status: 502 }) : app.route(url, init);
  const open = async () => {
    const tab = await app.open({ fetch: route });
    await tab.resumeStream();
    return tab;
  };
  const tabs = [await open(), await open()];
  /** The tabs that lack nothing of the chat. */
  let current = new Set(tabs);
  /** The calls that an edit or a regeneration may have dropped. */
  const mayBeDropped = new Set();

  for (const step of range(STEPS)) {
    const place = pick([0, 1]);
    if (pick([true, false, false])) current.add((tabs[place] = await open()));
    const tab = tabs[place];
    const asked = callsIn(tab.messages).filter(({ state }) => state === "approval-requested");
    const questions = tab.messages.filter(({ role }) => role === "user");
    const action = pick([
      "ask",
      "ask",
      ...(questions.length > 0 ? ["edit", "regenerate"] : []),
      ...(asked.length > 0 ? Array(6).fill("decide") : []),
    ]);
    fault = pick(FAULTS);
    const [pauseMs, calls] = [pick([0, 100, 250, 400]), pick([0, 1, 1, 2])];
    log.push(
      `tab ${place}${current.has(tab) ? "" : ", behind"}: ${action}, ${fault} after ${pauseMs} ms`,
    );

    let isDead = false;
    const mortal = (...request) =>
      isDead ? Promise.reject(new TypeError("dead")) : fetch(...request);
    app.routeClient =
      fault === "dead route" ? app.connect({ fetch: mortal, patienceMs: 1000 }) : app.client;
    app.speak = async function* () {
      yield* words(`a${step}`);
      await sleep(100);
      if (fault === "failed model") yield { type: "error", error: new Error("529") };
      yield* range(calls).map((number) => call("pay", `${step}.${number}`));
    };
    if (action === "decide") await decide(tab, pick(asked).toolCallId, pick([true, true, false]));
    if (action === "edit" || action === "regenerate") tab.hasDropped = true;
    const turns = app.outcomes.length;
    const sent = {
      ask: () => tab.sendMessage({ text: `q${step}` }),
      edit: () => tab.sendMessage({ text: `q${step}`, messageId: pick(questions).id }),
      regenerate: () => tab.regenerate(),
      decide: () => tab.sendMessage(),
    }[action]();
    await sleep(pauseMs);
    // A further tab opens in mid-turn, once the route has stored the turn's message, and follows the answer.
    const watching = app.outcomes.length > turns ? open() : undefined;
    if (fault === "dead route") [isDead, app.routeClient] = [true, app.client];
    if (fault === "stop" || fault === "dead route") await tab.transport.stop(app.id);
    if (fault === "resume") await tab.stop().then(() => tab.resumeStream());
    await sent;
    await Promise.all(app.outcomes);
    // A route that has died before it responded may have stored its message.
    if (fault === "dead route") await tab.transport.stop(app.id);

    const { messages } = await open();
    log.push(`  ${tab.error ?? "ok"}\n  shown: ${gist(tab.messages)}\n  kept:  ${gist(messages)}`);
    const watcher = await watching;
    if (watcher) assert.deepEqual(gist(watcher.messages), gist(messages));
    if (fault === "failed post") continue;
    if (tab.hasDropped) app.payments.forEach((id) => mayBeDropped.add(id));
    // The request was refused, or its route has died before it responded.
    const isInDoubt = app.outcomes.length === turns;
    current = new Set(current.has(tab) && !isInDoubt ? [tab] : []);
    if (current.has(tab)) assert.deepEqual(gist(tab.messages), gist(messages));
    if (action === "ask" && fault === "none") assert.equal(tab.error, undefined);
    assert.equal(new Set(app.payments).size, app.payments.length, "no tool runs twice");
    for (const id of app.payments) {
      const kept = callsIn(messages).find(({ toolCallId }) => toolCallId === id);
      assert.ok(
        kept ? !/requested|denied/.test(kept.state) : mayBeDropped.has(id),
        `${id} has run`,
      );
    }
    assert.ok(
      isDeepStrictEqual(await app.historyInPages(), await app.history()),
      "pages of any size agree",
    );
  }
}

test("two tabs agree with their chat, and run no tool twice", { concurrency: 16 }, async (t) => {
  const cluster = await startCluster(t);
  const run = async (seed) => {
    const log = [];
    await search(new App(cluster), seed, log).catch((cause) => {
      throw new Error(`${cause.message}\n${log.join("\n")}`, { cause });
    });
  };
  await Promise.all(
    range(SEEDS).map((seed) => t.test(`seed ${seed}`, { timeout: 180_000 }, () => run(seed))),
  );
});
