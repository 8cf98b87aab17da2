// examples/chat, used as its README says.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { answerTo } from "../../examples/chat/model.mjs";
import { ROOT, openPage, photograph, program, start, until } from "./rig.js";

test("an answer arrives whole through a reload and through the kill of its node", async (t) => {
  const env = { ...process.env, PORT: 0 };
  const server = start(t, "node", [`${ROOT}/examples/chat/server.mjs`, program("freshet")], { env });
  const [url] = `${await once(server.stdout, "data")}`.match(/http\S+/);
  const { page, assertNoMishaps } = await openPage(t, { viewport: { width: 820, height: 620 } });
  const sources = new Set();
  page.on("request", (it) => /\/v1\/(tail|watch)$/.test(it.url()) && sources.add(new URL(it.url()).port));

  const question = "Is <b>this</b> safe?";
  const whole = answerTo(question);
  // Fails if the answer has been finished, since then nothing is left to resume.
  const grownPast = (length) =>
    until(async () => {
      const text = await page.locator(".answer.unfinished").textContent();
      assert.equal(text, whole.slice(0, text.length));
      return text.length > length && text.length;
    });
  await page.goto(url);
  await page.getByLabel("Question").fill(question);
  await page.getByText("Send").click();

  const beforeReload = await grownPast(60);
  await page.reload();
  const beforeKill = await grownPast(beforeReload + 60);

  const owner = (await page.locator(".owner").textContent()).slice(0, "Node 1".length);
  await page.getByText("Kill this chat's node").click();
  await page.getByText(`${owner} · killed`).waitFor();
  await page.locator(".owner").waitFor();
  await grownPast(beforeKill + 200);
  await photograph(page, "chat");

  assert.equal(await page.locator(".answer:not(.unfinished)").textContent(), whole);
  assert.equal(await page.locator(".question").textContent(), question);
  assert.ok(sources.size > 1, "the page's own node was lost");
  assertNoMishaps();
});

test("the page can ask a question though the nodes were not ready for its first request", async (t) => {
  // Each of the server's first requests to an admin port gets what a node answers just after its start.
  const youngNodes = `const { fetch } = globalThis;
    let refusals = 3;
    globalThis.fetch = async (url, init) =>
      /owner|pin/.test(url) && refusals-- > 0 ? new Response("unavailable", { status: 503 }) : fetch(url, init);`;
  const args = [`--import=data:text/javascript,${encodeURIComponent(youngNodes)}`, `${ROOT}/examples/chat/server.mjs`];
  const server = start(t, "node", [...args, program("freshet")], { env: { ...process.env, PORT: 0 } });
  const [url] = `${await once(server.stdout, "data")}`.match(/http\S+/);
  const { page, assertNoMishaps } = await openPage(t);
  await page.goto(url);
  await page.getByLabel("Question").fill("Ready?");
  await page.getByText("Send").click();
  await page.locator(".answer").waitFor();
  assertNoMishaps();
});

test("a chat pages back and stops its model from another tab, through the kill of its node", async (t) => {
  const env = { ...process.env, PORT: 0 };
  const server = start(t, "node", [`${ROOT}/examples/chat/server.mjs`, program("freshet")], { env });
  let log = "";
  server.stdout.on("data", (text) => (log += text));
  const [url] = await until(() => log.match(/http\S+/));
  const [{ page, assertNoMishaps }, other] = await Promise.all([openPage(t), openPage(t)]);
  const texts = (tab) => tab.locator("main p").allTextContents();
  const stop = (tab) => tab.getByRole("button", { name: "Stop" }).click();
  async function ask(question) {
    await page.getByLabel("Question").fill(question);
    await page.getByText("Send").click();
    await page.locator(".answer.unfinished", { hasText: `“${question}” I am` }).waitFor();
  }
  async function killOwner() {
    await page.getByText("killed").waitFor({ state: "detached" });
    await page.locator(".owner").waitFor();
    await page.getByText("Kill this chat's node").click();
    await page.getByText("killed").waitFor();
  }

  await page.goto(url);
  for (const question of ["one", "two", "three", "four"]) {
    await ask(question);
    await stop(page);
  }
  await ask("five");
  await other.page.goto(page.url());
  await other.page.locator(".answer.unfinished").waitFor();
  await killOwner();
  await stop(other.page);
  for (const tab of [page, other.page]) await tab.locator(".unfinished").waitFor({ state: "detached" });
  await until(() => log.includes("The model was aborted: five"));
  const all = await texts(page);
  assert.ok(answerTo("five").startsWith(all.at(-1)) && all.at(-1) !== answerTo("five"));
  // A page begins at a question, so the other tab has two whole turns before the last.
  assert.deepEqual(await texts(other.page), all.slice(-6));

  // The stopped answer reaches the chat soon after its model has been aborted.
  await until(async () => {
    await page.reload();
    await page.getByText("Earlier messages").waitFor();
    return (await texts(page))[0] === "four";
  });
  assert.deepEqual(await texts(page), all.slice(-4));
  await killOwner();
  for (const count of [8, 10]) {
    await page.getByText("Earlier messages").click();
    await until(async () => (await texts(page)).length === count);
  }
  assert.deepEqual([await texts(page), await page.getByText("Earlier messages").isVisible()], [all, false]);
  assertNoMishaps();
  other.assertNoMishaps();
});

test("two tabs agree on a chat and on the list of chats, through the kill of their node", async (t) => {
  const env = { ...process.env, PORT: 0 };
  const server = start(t, "node", [`${ROOT}/examples/chat/server.mjs`, program("freshet")], { env });
  const [url] = `${await once(server.stdout, "data")}`.match(/http\S+/);
  const tabs = await Promise.all([1, 2, 3].map(() => openPage(t, { viewport: { width: 960, height: 620 } })));
  const [laptop, phone, other] = tabs.map(({ page }) => page);
  const responses = new Set();
  phone.on("request", (it) => /\/v1\/(tail|watch)$/.test(it.url()) && responses.add(it));
  for (const end of ["requestfinished", "requestfailed"]) phone.on(end, (it) => responses.delete(it));
  async function ask(tab, question) {
    await tab.getByLabel("Question").fill(question);
    await tab.getByRole("button", { name: "Send" }).click();
    await tab.locator(".answer.unfinished", { hasText: `“${question}” I am` }).waitFor();
  }
  const bothShow = (selector, ...texts) =>
    until(async () => {
      const shown = await Promise.all([laptop, phone].map((tab) => tab.locator(selector).allTextContents()));
      return shown.every((it) => `${it}` === `${texts}`);
    });

  await Promise.all([laptop, phone, other].map((tab) => tab.goto(url)));
  await ask(laptop, "one");
  await phone.getByRole("link", { name: "one" }).click();
  await phone.locator(".answer.unfinished").waitFor();
  await phone.getByRole("button", { name: "Stop" }).click();
  await laptop.locator(".unfinished").waitFor({ state: "detached" });
  const stopped = await laptop.locator(".answer").textContent();

  // Both tabs read through the chat's owner, so they lose their responses too.
  await laptop.getByText("Kill this chat's node").click();
  await laptop.getByText("killed").waitFor();
  await ask(other, "two");
  await other.getByRole("button", { name: "Stop" }).click();
  await bothShow("#chats a", "two", "one");
  await ask(laptop, "three");
  await phone.locator(".answer.unfinished", { hasText: "“three” I am" }).waitFor();
  await photograph(phone, "chat-followed");
  await until(() => responses.size === 1);

  await bothShow("main p:not(.unfinished)", "one", stopped, "three", answerTo("three"));
  await bothShow("#chats a", "one", "two");
  for (const { assertNoMishaps } of tabs) assertNoMishaps();
});
