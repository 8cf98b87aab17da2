// The console of a node that speaks TLS and asks for tokens.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { openPage, photograph, program, scratch, serve } from "./rig.js";

test("the console asks for a token, and shows only what that token may read", async (t) => {
  const cwd = scratch();
  const run = (command, line) =>
    `${execFileSync(command, line.split(" "), { cwd, stdio: "pipe" })}`.trim();
  const mint = (rights) => run(program("freshet"), `token ${rights}`);
  run("openssl", "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout key.pem -out cert.pem");
  run(program("freshet"), "key new");

  const tls = ["--tls-cert=cert.pem", "--tls-key=key.pem", "--tls-ports=admin"];
  const { url, admin_url } = await serve(t, [...tls, "--auth-keys=auth-keys.json"], cwd);
  assert.match(admin_url, /^https:/);
  const headers = { Authorization: `Bearer ${mint("--write *")}` };
  for (const name of ["mine/diary", "theirs/diary"]) {
    const request = { method: "PUT", headers, body: `Dear ${name}` };
    assert.ok((await fetch(`${url}/v1/stream/${name}`, request)).ok);
  }

  const { page, assertNoMishaps } = await openPage(t, { ignoreHTTPSErrors: true });
  const signIn = async (token) => {
    await page.getByRole("dialog").getByLabel("Token").fill(token);
    await Promise.all([page.waitForEvent("load"), page.getByText("Open the console").click()]);
  };
  await page.goto(admin_url);
  await signIn(mint("--read *"));
  await page.getByRole("dialog").getByText("use a token that may").waitFor();
  await photograph(page, "console-locked");
  assert.equal(await page.locator("#nodes tr").count(), 0);

  const token = mint("--admin --read mine/");
  await signIn(token);
  await page.locator("#nodes").getByText("Writer").waitFor();
  await page.locator("#listing-note").getByText("use a token that may").waitFor();
  await page.getByLabel("Prefix").fill("mine/");
  await page.locator("#streams").getByText("mine/diary").click();
  await page.getByText("Dear mine/diary").waitFor();

  for (const call of ["records?name=theirs/diary", "streams?prefix=theirs/", "overview"]) {
    const ask = async (headers) =>
      (await page.request.get(`${admin_url}/console/${call}`, { headers })).status();
    assert.equal(await ask({}), 401);
    assert.equal(await ask({ Authorization: `Bearer ${token}` }), call === "overview" ? 200 : 403);
  }

  // The dialog comes back by itself when the token expires.
  await page.getByText("Change token").click();
  await signIn(mint("--admin --expires-in 3s"));
  await page.getByRole("dialog").getByText("expired").waitFor();
  assertNoMishaps();
});
