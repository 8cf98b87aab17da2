// The console, on a cluster that is under load and loses a node.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { openPage, photograph, program, scratch, start, until } from "./rig.js";

const ATTACK = `<img src=x onerror="alert(1)"><script>alert(2)</script>`;

// Four nodes: a standby, and then three writers.
async function startCluster(t) {
  const state = `${scratch()}/state.json`;
  const flags = ["--nodes=4", `--state=${state}`, `--logs=${dirname(state)}`, "--", "--threads=2"];
  // Once a node has been killed, the lab ends by printing every log.
  start(t, program("freshet-lab"), ["up", ...flags], { stdio: "ignore" });
  await until(() => existsSync(state));
  const { nodes } = JSON.parse(readFileSync(state));
  const members = (await (await fetch(`${nodes[0].admin_url}/cluster`)).json()).nodes;
  const shardsOf = (node) => members.find((member) => member.url === node.url).shards;
  return nodes.toSorted((one, other) => shardsOf(one) - shardsOf(other));
}

async function send(node, method, name, type, body) {
  const url = `${node.url}/v1/stream/${name.split("/").map(encodeURIComponent).join("/")}`;
  const headers = { "Content-Type": type };
  // Numbered by its own content, so that it can be sent again through a failover.
  if (method === "POST") {
    Object.assign(headers, { "Producer-Id": body, "Producer-Epoch": 0, "Producer-Seq": 0 });
  }
  const response = await fetch(url, { method, headers, body });
  assert.ok(response.ok, await response.text());
}

test("the console", async (t) => {
  const nodes = await startCluster(t);
  const [victim, survivors] = [nodes[3], nodes.slice(0, 3)];
  const load = ["--rate=3000", "--tailers=1500", "--streams=5000", "--workers=1", "--duration=10m"];
  const urls = `--urls=${survivors.map((node) => node.url)}`;
  start(t, program("freshet-lab"), ["bench", "steady", urls, ...load]);
  const { page, assertNoMishaps } = await openPage(t, { viewport: { width: 1240, height: 800 } });
  await page.goto(nodes[1].admin_url);

  const legend = async (label) => {
    const text = await page.locator("figcaption > span").getByText(label).locator("b").innerText();
    return parseFloat(text.replace("$", "")) * (/K| s$/.test(text) ? 1000 : 1);
  };
  const tail = async (name) => {
    await page.getByLabel("Prefix").fill(name.slice(0, 6));
    await page.locator("#streams").getByText(name, { exact: true }).click();
  };
  const bodies = () => page.locator("#records .body").allTextContents();
  const shows = (expected) => until(async () => `${await bodies()}` === `${expected}`);

  await t.test("charts the load, its latency and its cost", async () => {
    await until(async () => (await page.locator("#nodes tr").count()) === 4);
    const standby = page.locator("#nodes tr", { hasText: nodes[0].url });
    assert.match(await standby.textContent(), /zone-0Standby/);
    assert.equal(await page.locator("#total-writers").textContent(), "3");
    // A third of the load comes to this node, and the store takes 30 ms at least.
    await until(async () => Math.abs((await legend("Appends")) - 1000) < 200);
    await until(async () => (await legend("p50")) >= 30 && (await legend("WAL PUT p99")) >= 100);
    // Fifty PUTs a second cost $650 a month. Checkpoints, markers and checks add about $20.
    // The standby makes next to no requests.
    await until(async () => Math.abs((await legend("The cluster")) - 3 * 670) < 300);
    await until(async () => Math.abs((await legend("This node in all")) - 670) < 150);
    await until(async () => (await page.locator("figure path[d*=L]").count()) === 9);
  });

  await t.test("shows hostile names and records as text", async () => {
    await send(nodes[0], "PUT", ATTACK, `text/html; x="<img src=x>"`, ATTACK);
    await tail(ATTACK);
    await shows([ATTACK]);
    assert.equal(await page.locator("#tailed").textContent(), ATTACK);
    assert.equal(await page.locator("main img, main script").count(), 0);
    const inject = (markup) => (document.querySelector("main").innerHTML = markup);
    await assert.rejects(page.evaluate(inject, ATTACK), /TrustedHTML/);
  });

  await t.test("shows the beginning of a binary record, and a stream that is made anew", async () => {
    await send(nodes[0], "PUT", "a blob+&?#", "application/octet-stream", new Uint8Array(1032));
    await tail("a blob+&?#");
    await shows([`${"00 ".repeat(32)} and 1 kB more`]);
    await send(nodes[0], "DELETE", "a blob+&?#", "text/plain");
    await send(nodes[0], "PUT", "a blob+&?#", "application/json", "[1, 2]");
    await shows([1, 2]);
  });

  await t.test("lists in pages", async () => {
    const names = Array.from({ length: 70 }, (_, index) => `chats/${100 + index}`);
    await Promise.all(names.map((name) => send(nodes[0], "PUT", name, "text/plain", "Hello")));
    await page.getByLabel("Prefix").fill("chats/");
    await page.locator("#streams").getByText("chats/100").waitFor();
    await page.getByRole("button", { name: "More", exact: true }).click();
    await page.locator("#streams").getByText("chats/169").waitFor();
    assert.deepEqual(await page.locator("#streams bdi").allTextContents(), names);
  });

  await t.test("tails a stream through the kill of its owner, and shows the failover", async () => {
    let [number, owner] = [1040];
    while (owner?.url !== victim.url) {
      owner = await (await fetch(`${nodes[0].admin_url}/owner/orders/${++number}`)).json();
    }
    const placed = (order) => JSON.stringify({ order, step: "placed" });
    const place = (order) =>
      send(nodes[0], "PUT", `orders/${order}`, "application/json", placed(order));
    await Promise.all([-2, -1, 0, 1, 2, 3].map((away) => place(number + away)));
    const written = [placed(number)];
    const write = async (...steps) => {
      for (const step of steps) {
        written.push(JSON.stringify({ order: number, step }));
        await send(nodes[2], "POST", `orders/${number}`, "application/json", written.at(-1));
      }
      await shows(written);
    };
    await tail(`orders/${number}`);
    await write("paid", "picked", "packed");
    process.kill(victim.pid, "SIGKILL");
    await write("labelled", "shipped", "at the depot", "out for delivery", "delivered");

    const failovers = page.locator("#handoffs tr", { hasText: "failover" });
    await failovers.getByText(new RegExp(`^${owner.node_epoch} →`)).first().waitFor();
    await until(async () => (await page.locator("#nodes tr").count()) === 3);
    assert.ok(!(await page.locator("#nodes").textContent()).includes(victim.url));
    await page.getByText("Healthy").waitFor();
  });

  // For the pictures, the charts are given time to fill.
  if (process.env.SCREENSHOTS) await sleep(20_000);
  await photograph(page, "console-light");
  await page.emulateMedia({ colorScheme: "dark" });
  await photograph(page, "console");
  await page.setViewportSize({ width: 400, height: 800 });
  await photograph(page, "console-narrow");

  await t.test("shows a drain, and says when its own node is gone", async () => {
    process.kill(nodes[2].pid, "SIGTERM");
    await page.locator("#handoffs").getByText("drain").first().waitFor();
    process.kill(nodes[1].pid, "SIGKILL");
    await page.getByText("This node does not answer").waitFor();
  });
  assertNoMishaps();
});
