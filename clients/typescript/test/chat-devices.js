// A seeded search over several devices of one chat, which load, resume, edit, regenerate, run tools and decide.
// FRESHET_CHAT_SEEDS=500 tries more seeds than the usual few.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import { range, startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, callsIn, decide, gist, words } from "./chat-rig.js";

const SEEDS = Number(process.env.FRESHET_CHAT_SEEDS ?? 8);
const STEPS = 16;
const DEVICES = 3;
const OUTDATED = /Load the chat again/;

/** Each stored turn has a text of its own: `q` or `a`, and its step. */
const turnsIn = (messages) =>
  messages.flatMap(({ parts }) => parts.flatMap(({ text }) => text?.match(/[qa]\d+/) ?? []));

/** What a page must have in common with the chat. */
const essence = (messages) => [
  gist(messages),
  callsIn(messages).map((it) => [it.output, it.approval?.approved, it.approval?.reason]),
];

async function search(app, seed, log) {
  let draws = 0;
  const draw = () => createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32LE();
  const pick = (choices) => choices[draw() % choices.length];
  let isDown = false;
  const fetch = (...request) =>
    isDown ? new Response("down", { status: 502 }) : app.route(...request);
  const runs = [];
  const load = async (how = pick(["open", "openRendered"])) => {
    const page = await app[how]({ fetch });
    page.seen = new Set();
    page.onToolCall = ({ toolCall: { toolName: tool, toolCallId } }) => {
      if (tool !== "locate") return;
      runs.push(toolCallId);
      void page.addToolOutput({ tool, toolCallId, output: `at ${toolCallId}` });
    };
    return page;
  };
  const look = (page) => turnsIn(page.messages).forEach((turn) => page.seen.add(turn));
  const devices = [];
  for (const _ of range(DEVICES)) devices.push(await load());
  /** The pages that lack nothing of the chat. */
  let current = new Set(devices);

  for (const step of range(STEPS)) {
    const place = pick(range(DEVICES));
    if (pick([true, false, false])) current.add((devices[place] = await load()));
    const page = devices[place];
    if (pick([true, false])) await page.resumeStream();
    look(page);
    const questions = page.messages.filter(({ role }) => role === "user");
    const open = callsIn(page.messages.slice(-1)).filter((it) => !it.state.startsWith("output-"));
    const canContinue = page.lastMessage?.role === "assistant" && open.length > 0;
    const action = pick([
      "ask",
      ...(questions.length > 0 ? ["edit", "regenerate", "regenerate"] : []),
      ...(canContinue ? Array(4).fill("continue") : []),
    ]);
    const event = pick(["none", "resume", "resume", "failed post"]);
    log.push(`${step}: device ${place}${current.has(page) ? "" : ", behind"}: ${action}, ${event}`);

    const calls = range(pick([0, 1, 2, 3])).map((number) =>
      call(pick(["locate", "pay"]), `${step}.${number}`),
    );
    const early = pick(range(calls.length + 1));
    let mayEnd = false;
    app.speak = async function* () {
      yield* calls.slice(0, early);
      yield* words(`a${step}`);
      await until(() => mayEnd);
      yield* calls.slice(early);
    };
    if (action === "continue") {
      for (const { state, toolCallId } of open) {
        if (state === "approval-requested")
          await decide(page, toolCallId, pick([true, false]), "so");
        if (state === "input-available")
          await page.addToolOutput({ toolCallId, output: "by hand" });
      }
    }

    const before = turnsIn(await app.history());
    isDown = event === "failed post";
    let hasEnded = false;
    const sent = {
      ask: () => page.sendMessage({ text: `q${step}` }),
      edit: () => page.sendMessage({ text: `q${step}`, messageId: pick(questions).id }),
      regenerate: () => page.regenerate({ messageId: pick(questions).id }),
      continue: () => page.sendMessage(),
    }
      [action]()
      .finally(() => (hasEnded = true));
    await until(() => hasEnded || turnsIn(page.messages).includes(`a${step}`));
    const isAnswered = !hasEnded;

    // A further device opens in mid-answer, and resumes at once or when the answer has ended.
    const watcher = isAnswered ? await load() : undefined;
    const reading = [sent, pick([true, false]) && watcher?.resumeStream()];
    if (isAnswered && event === "resume") {
      if (pick([true, true, false])) await page.stop();
      reading.push(page.resumeStream());
    }
    mayEnd = true;
    await Promise.all(reading);
    const stored = await app.history();
    await watcher?.resumeStream();
    log.push(`  ${page.error ?? "ok"}\n  shown: ${gist(page.messages)}\n  kept:  ${gist(stored)}`);

    const dropped = before.filter((turn) => !turnsIn(stored).includes(turn));
    const unseen = dropped.filter((turn) => !page.seen.has(turn));
    assert.deepEqual(unseen, [], "no device drops a turn that it has not seen");
    assert.equal(new Set(runs).size, runs.length, "no page's tool runs twice");
    assert.equal(new Set(app.payments).size, app.payments.length, "no route's tool runs twice");
    assert.deepEqual(await app.historyInPages(), stored, "pages of any size agree");
    if (!isAnswered) {
      assert.deepEqual(turnsIn(stored), before, "a post that fails changes nothing");
      const mayBeRefused = !current.has(page) && action !== "ask";
      if (!mayBeRefused || !OUTDATED.test(page.error)) assert.equal(page.error?.message, "down");
      // After a refusal, a page has lost messages that the chat keeps.
      if (page.error.message !== "down") current.delete(page);
      continue;
    }

    assert.deepEqual([page.error, watcher.error], [undefined, undefined]);
    assert.deepEqual(essence(watcher.messages), essence(stored), "a page that joins agrees");
    // The asking page is ahead of the chat by the results of this turn's calls.
    const located = calls.filter((it) => it.toolName === "locate").map((it) => it.toolCallId);
    const expected = structuredClone(stored);
    for (const it of callsIn(expected).filter(({ toolCallId }) => located.includes(toolCallId)))
      Object.assign(it, { state: "output-available", output: `at ${it.toolCallId}` });
    const [shown, kept] = [page.messages, expected].map((it) =>
      current.has(page) ? it : it.slice(-1),
    );
    if (current.has(page) || action !== "continue")
      assert.deepEqual(essence(shown), essence(kept), "the page that has asked agrees");
    look(page);
    current = new Set(current.has(page) ? [page, watcher] : [watcher]);
    if (pick([true, false])) devices[(place + 1) % DEVICES] = watcher;
  }
}

export function searchDevices(sdk) {
  const name = `with SDK ${sdk}, devices agree, drop nothing unseen and run no tool twice`;
  test(name, { concurrency: 8 }, async (t) => {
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
}
