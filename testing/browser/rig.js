// A browser and child processes that end with their test, and waiting for conditions.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

// Ends a wait that is hopeless. It measures nothing.
const PATIENCE_MS = 60_000;

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
export const program = (name) =>
  resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug", name);

export function scratch(parent = tmpdir()) {
  const folder = mkdtempSync(resolve(parent, "freshet-browser-"));
  process.on("exit", () => rmSync(folder, { recursive: true, force: true }));
  return folder;
}

export function start(test, command, args, options) {
  const child = spawn(command, args, { stdio: ["ignore", "pipe", "inherit"], ...options });
  const exit = once(child, "exit");
  test.after(() => child.kill() && exit);
  return child;
}

/** Starts a node on any free ports, and returns its `url` and `admin_url` once it serves. */
export async function serve(test, flags = [], cwd = scratch()) {
  const ports = ["--listen", "--admin-listen", "--peer-listen"].map((it) => `${it}=127.0.0.1:0`);
  const args = ["serve", ...ports, "--log-format=json", "--threads=2", ...flags];
  const node = start(test, program("freshet"), args, { cwd, stdio: "pipe" });
  const log = [];
  createInterface(node.stderr).on("line", (line) => log.push(JSON.parse(line)));
  await until(() => log.some((line) => line.message.startsWith("serving")));
  return log.find((line) => line.admin_url);
}

// The test fails if the page throws, opens an alert, or asks anything of another machine.
export async function openPage(test, options, args) {
  const executablePath = process.env.CHROMIUM ?? `${execSync("command -v chromium")}`.trim();
  const browser = await chromium.launch({ executablePath, args });
  const page = await browser.newPage(options);
  page.setDefaultTimeout(PATIENCE_MS);
  const mishaps = [];
  page.on("pageerror", (error) => mishaps.push(error.stack || `${error.name}: ${error.message}`));
  page.on("dialog", (dialog) => mishaps.push(dialog.message()) && dialog.dismiss());
  page.on("request", (it) => /^https?:\/\/127\./.test(it.url()) || mishaps.push(it.url()));
  test.after(() => browser.close());
  return { page, assertNoMishaps: () => assert.deepEqual(mishaps, []) };
}

export async function until(condition) {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(50)) {
    const found = await condition();
    if (found) return found;
  }
  assert.fail(`it never came true that ${condition}`);
}

export async function photograph(page, name) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: resolve(folder, `${name}.png`), fullPage: true });
}
