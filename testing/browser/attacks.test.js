// What a hostile tenant or web site can do to a node through its victim's browser.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer, request as send } from "node:http";
import { test } from "node:test";

import { openPage, program, scratch, serve } from "./rig.js";

// As if the site's owner had pointed its name at the victim's own machine.
const RESOLVE_EVIL = ["--host-resolver-rules=MAP evil.example 127.0.0.1"];

async function nodeWithTokens(t) {
  const cwd = scratch();
  const freshet = (line) => `${execFileSync(program("freshet"), line.split(" "), { cwd })}`.trim();
  freshet("key new");
  const { url } = await serve(t, ["--auth-keys=auth-keys.json"], cwd);
  return { url, mint: (rights) => freshet(`token ${rights}`) };
}

/**
 * Serves an empty page at `/`, and returns its port. Any other request goes on unchanged to
 * `reboundTo`, as it would once the site's name led there.
 */
async function site(t, reboundTo) {
  const server = createServer((request, response) => {
    if (request.url === "/" || !reboundTo) return response.end();
    const { method, headers } = request;
    const pass = (answer) => answer.pipe(response.writeHead(answer.statusCode, answer.headers));
    request.pipe(send(reboundTo + request.url, { method, headers }, pass));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  return server.address().port;
}

const put = (url, body, headers) => fetch(url, { method: "PUT", body, headers });

/** What the page gets to see of the answer. */
const ask = (page, url, options) =>
  page.evaluate(
    ([url, options]) => fetch(url, options).then((it) => it.text(), () => "blocked"),
    [url, options],
  );

test("no script that is stored in a stream runs on the API's origin", async (t) => {
  const { url, mint } = await nodeWithTokens(t);
  const [Authorization, token] = [`Bearer ${mint("--write *")}`, mint("--read *")];
  const script = "<script>window.ran = true</script>";
  const { page } = await openPage(t);
  for (const [name, type, body, status] of [
    ["html", "text/html", script, 201],
    ["svg", "image/svg+xml", `<svg xmlns="http://www.w3.org/2000/svg">${script}</svg>`, 201],
    ["smuggled", "application/json;,text/html", JSON.stringify(script), 400],
  ]) {
    const stream = `${url}/v1/stream/${name}`;
    const created = await put(stream, body, { Authorization, "Content-Type": type });
    for (const query of ["", "&offset=-1&live=long-poll"]) {
      await page.goto(`${stream}?access_token=${token}${query}`);
      assert.deepEqual(await page.evaluate(() => [window.ran, origin]), [undefined, "null"], name);
    }
    assert.equal(created.status, status);
  }
});

test("the browser's cache gives a read only to the token that made it", async (t) => {
  const { url, mint } = await nodeWithTokens(t);
  const diary = `${url}/v1/stream/victim/diary`;
  const bearer = (rights) => ({ Authorization: `Bearer ${mint(rights)}` });
  const victim = bearer("--read victim/ --write victim/");
  await put(diary, "secret", victim);
  const { page } = await openPage(t);
  await page.goto(`http://127.0.0.1:${await site(t)}`);
  for (const headers of [{}, bearer("--read attacker/")]) {
    assert.equal(await ask(page, diary, { headers: victim }), "secret");
    assert.match(await ask(page, diary, { headers, cache: "force-cache" }), /token/);
  }
});

test("without tokens, a page from elsewhere can neither read nor change a stream", async (t) => {
  const { url } = await serve(t);
  const [stream, port] = [`${url}/v1/stream/notes`, await site(t)];
  await put(stream, "mine");
  const { page } = await openPage(t, {}, RESOLVE_EVIL);
  await page.goto(`http://evil.example:${port}`);
  // A browser sends this one without asking first.
  await ask(page, stream, { method: "POST", mode: "no-cors", body: " and theirs" });
  assert.equal(await (await fetch(stream)).text(), "mine");
  assert.equal(await ask(page, `${url}/v1/streams`), "blocked");
  assert.equal(await ask(page, stream, { method: "DELETE" }), "blocked");

  await page.goto(`http://localhost:${port}`);
  assert.equal(await ask(page, stream), "mine");
});

test("without tokens, a site that points its own name at a node gets into neither port", async (t) => {
  const { url, admin_url } = await serve(t);
  await put(`${url}/v1/stream/notes`, "mine");
  const { page } = await openPage(t, {}, RESOLVE_EVIL);
  for (const [node, path, method] of [
    [url, "/v1/stream/notes", "GET"],
    [url, "/v1/stream/notes", "DELETE"],
    [admin_url, "/console/records?name=notes", "GET"],
  ]) {
    await page.goto(`http://evil.example:${await site(t, node)}`);
    assert.match(await ask(page, path, { method }), /--allow-hosts/);
  }
});
