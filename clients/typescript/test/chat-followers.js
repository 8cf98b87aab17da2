// A seeded search over pages that follow one chat, and that ask, edit, stop, decide and go offline at the same time.
// The seed chooses what they do, and the machine how that interleaves. FRESHET_CHAT_SEEDS=500 tries more seeds.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  lastAssistantMessageIsCompleteWithApprovalResponses as hasDecisions,
  lastAssistantMessageIsCompleteWithToolCalls as hasResults,
} from "ai";
import { FreshetChatTransport } from "freshet-client/ai";

import { range, startCluster, until } from "../../../testing/clients/rig.js";
import { App, call, callsIn, Chat, decide, gist, Link, words } from "./chat-rig.js";

const SEEDS = Number(process.env.FRESHET_CHAT_SEEDS ?? 8);
const [PAGES, ROUNDS, STEPS] = [3, 4, 8];

const isIdle = ({ status }) => status === "ready" || status === "error";
/** A page may be ahead of the chat by the states of its calls. */
const textsOf = (messages) => gist(messages).map((it) => it.replace(/ [a-z-]+\]/g, "]"));
/** A question's versions have one ID, and an answer's text grows. */
const nameOf = (message) => (message.role === "user" ? gist([message])[0] : message.id);

function picker(seed) {
  let draws = 0;
  const draw = () => createHash("sha256").update(`${seed} ${draws++}`).digest().readUInt32LE();
  return (choices) => choices[draw() % choices.length];
}

/** What the pages of a chat have done, to hold against what the chat has stored. */
class Deeds {
  /** By turn, the page that has posted it. */
  posters = new Map();
  /** The names of the messages that a page has shown, and then dropped for an edit or a regeneration. */
  dropped = new Set();
  /** The turns that a page had posted itself before it dropped anything. */
  disowned = new Set();
  /** The pages' numbers, each with the ID of an answer in which that page has decided on a call. */
  decisions = new Set();
  /** The calls that pages have run, each with its page. */
  runs = [];
  openPosts = 0;

  async check(app, kept) {
    const records = [];
    for await (const record of app.client.read(app.stream)) records.push(record);
    const turns = records.filter(
      ({ seq, value }) => value.message && (value.ifNext ?? seq) === seq,
    );
    const names = new Set(kept.map(nameOf));
    const isAccounted = (message) =>
      names.has(nameOf(message)) || this.dropped.has(nameOf(message));
    const [askers, callers] = [new Map(), new Map()];
    for (const { seq: turn, value } of turns) {
      const poster = this.posters.get(turn);
      if (value.message.role === "user")
        assert.ok(isAccounted(value.message), `${nameOf(value.message)} is lost unseen`);
      const end = records.find((it) => it.value.done && it.value.turn === turn);
      const { answer } = end.value;
      if (!answer) continue;
      const wasCutOff = turns.some((it) => it.value.drops && turn < it.seq && it.seq < end.seq);
      // A page's edit can overtake the post of the question that it drops.
      const wasWithdrawn = turns.some(
        (it) =>
          it.seq < turn &&
          this.posters.get(it.seq) === poster &&
          it.value.drops?.includes(value.message.id),
      );
      const mayBeGone =
        wasCutOff || wasWithdrawn || this.disowned.has(turn) || textsOf([answer])[0] === "";
      assert.ok(mayBeGone || isAccounted(answer), `${gist([answer])} is lost unseen`);
      const hasDecided = this.decisions.has(`${poster} ${answer.id}`);
      assert.ok(
        hasDecided || (askers.get(answer.id) ?? poster) === poster,
        `turn ${turn} is a watcher's`,
      );
      askers.set(answer.id, poster);
      for (const { toolCallId: id } of callsIn([answer]))
        callers.set(id, callers.get(id) ?? poster);
    }
    for (const [id, page] of this.runs)
      assert.equal(page, callers.get(id), `${id} has run elsewhere`);
    const runs = [...this.runs.map(([id]) => id), ...app.payments];
    assert.equal(new Set(runs).size, runs.length, "no tool runs twice");
  }
}

async function openPage(t, app, deeds, number, pick) {
  const link = new Link();
  async function fetch(url, init) {
    deeds.openPosts++;
    try {
      if (link.isCut) throw new Error("offline");
      await sleep(pick([0, 0, 30, 300, 1000]));
      const response = await app.route(url, init);
      if (!url.endsWith("/stop")) deeds.posters.set((await response.clone().json()).turn, number);
      if (link.isCut) throw new Error("offline");
      return response;
    } finally {
      deeds.openPosts--;
    }
  }
  const client = app.connect({ fetch: link.fetch, patienceMs: 200 });
  const transport = new (class extends FreshetChatTransport {
    sendMessages(options) {
      return super.sendMessages(options).catch((error) => {
        page.mayHaveUnsent ||= !/Load the chat again/.test(error);
        throw error;
      });
    }
  })({ client, fetch });
  const page = new Chat({
    id: app.id,
    transport,
    messages: await until(() => transport.loadMessages(app.id).catch(() => {})),
    sendAutomaticallyWhen: (it) => hasResults(it) || hasDecisions(it),
    onToolCall({ toolCall: { toolName: tool, toolCallId } }) {
      if (tool !== "locate") return;
      deeds.runs.push([toolCallId, number]);
      void page.addToolOutput({ tool, toolCallId, output: "here" });
    },
  });
  t.after(transport.follow(page, { onError: assert.ifError }));
  return Object.assign(page, { number, link });
}

async function search(t, app, seed, log) {
  const [pick, pickAside] = [picker(seed), picker(`${seed} aside`)];
  const deeds = new Deeds();
  let [questions, answers] = [0, 0];
  app.tools.weather = { execute: () => "rain" };
  app.speak = async function* () {
    const [number, pauseMs] = [answers++, pickAside([0, 50, 200])];
    for (const part of words(`a${number}`, ".", ".")) yield sleep(pauseMs, part);
    const tool = pickAside(["pay", "locate", "weather", null, null, null]);
    if (tool) yield call(tool, `t${number}`);
  };
  const pages = await Promise.all(range(PAGES).map((it) => openPage(t, app, deeds, it, pickAside)));

  const ask = (page) => page.sendMessage({ text: `q${questions++}` });
  function dropBehind(page, send) {
    const messageId = pick(page.messages.filter(({ role }) => role === "user").slice(-3)).id;
    const shown = page.messages.slice(page.messages.findIndex(({ id }) => id === messageId));
    for (const message of shown) deeds.dropped.add(nameOf(message));
    for (const [turn, poster] of deeds.posters)
      if (poster === page.number) deeds.disowned.add(turn);
    return send(messageId);
  }
  const askedOf = (page) => callsIn(page.messages).find((it) => it.state === "approval-requested");
  const actions = {
    ask,
    edit: (page) =>
      dropBehind(page, (messageId) => page.sendMessage({ text: `q${questions++}`, messageId })),
    regenerate: (page) => dropBehind(page, (messageId) => page.regenerate({ messageId })),
    async decide(page) {
      const { toolCallId } = askedOf(page);
      const { id } = page.messages.find((it) => callsIn([it]).includes(askedOf(page)));
      deeds.decisions.add(`${page.number} ${id}`);
      await decide(page, toolCallId, pick([true, true, false]));
      if (id !== page.lastMessage.id) await page.sendMessage();
    },
    stop: (page) => page.transport.stop(app.id).catch(() => {}),
    leave: (page) => page.stop(),
    offline: (page) => (page.link.isCut ? page.link.mend() : page.link.cut()),
    wait() {},
  };
  const choicesOf = (page) => {
    if (!isIdle(page)) return ["stop", "leave", "offline", "wait", "wait"];
    const drops = page.messages.length > 0 ? ["edit", "regenerate"] : [];
    return [
      "ask",
      "ask",
      "ask",
      "offline",
      ...drops,
      ...(askedOf(page) ? ["decide", "decide"] : []),
    ];
  };

  await ask(pages[0]);
  for (const _ of range(ROUNDS)) {
    const acts = [];
    for (const _ of range(STEPS)) {
      await sleep(pick([0, 0, 50, 200, 600]));
      const page = pick(pages);
      const action = pick(choicesOf(page));
      log.push(`page ${page.number}: ${action}, with ${gist(page.messages).join(" | ")}`);
      acts.push(actions[action](page));
    }
    await Promise.all(acts);
    for (const page of pages) page.link.mend();

    let kept;
    const agrees = (page) => `${textsOf(page.messages)}` === `${textsOf(kept)}`;
    await until(async () => {
      // A page whose post has failed stays as it is until its next one.
      for (const page of pages.filter((it) => it.mayHaveUnsent && isIdle(it))) {
        page.mayHaveUnsent = false;
        await ask(page);
      }
      const turns = app.outcomes.length;
      kept = await app.history();
      const isQuiet = () =>
        deeds.openPosts === 0 && app.outcomes.length === turns && pages.every(isIdle);
      if (!isQuiet() || !pages.every(agrees)) return false;
      // A post that its page has left may still be on its way.
      return deeds
        .check(app, kept)
        .then(isQuiet, (error) => (isQuiet() ? Promise.reject(error) : false));
    }).finally(() => {
      log.push(`kept: ${gist(kept).join(" | ")}`);
      for (const { number, status, messages } of pages.filter((it) => !agrees(it)))
        log.push(`page ${number}, ${status}: ${gist(messages).join(" | ")}`);
    });
  }
}

export function searchFollowers(sdk) {
  const name = `with SDK ${sdk}, following pages agree, lose no turn unseen, and run each tool once, where it was asked for`;
  test(name, { concurrency: 8 }, async (t) => {
    const cluster = await startCluster(t, ["--nodes=1"]);
    const run = async (t, seed) => {
      const log = [];
      await search(t, new App(cluster), seed, log).catch((cause) => {
        throw new Error(`${cause.message}\n${log.join("\n")}`, { cause });
      });
    };
    await Promise.all(
      range(SEEDS).map((seed) => t.test(`seed ${seed}`, { timeout: 300_000 }, (t) => run(t, seed))),
    );
  });
}
