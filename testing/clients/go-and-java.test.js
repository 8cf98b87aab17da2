// The writers for Go and Java in examples/producers, behind a proxy that fails.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer, text } from "node:stream/consumers";
import { test } from "node:test";

import { Freshet } from "../../clients/typescript/dist/index.js";
import { ROOT, range, start, startCluster, values } from "./rig.js";

const PROGRAMS = { Go: ["go", "run", "writer.go"], Java: ["java", "StreamWriter.java"] };

test("writers in other languages", { timeout: 180_000, concurrency: true }, async (t) => {
  const cluster = await startCluster(t);
  const client = new Freshet({ url: cluster.urls, token: cluster.token() });

  /** Runs a writer of ten records, whose requests meet the `faults` in turn. */
  async function write(t, [command, ...args], stream, faults) {
    await client.create(stream);
    const proxy = createServer(async (request, response) => {
      const fault = faults.shift();
      const body = await buffer(request);
      if (typeof fault === "number") return response.writeHead(fault).end();
      const own = Object.entries(request.headers).filter(([name]) => /^(producer-|auth|content-type)/.test(name));
      const answer = await fetch(cluster.urls[0] + request.url, { method: "POST", headers: own, body });
      if (fault === "lost") response.destroy();
      else if (fault === "in doubt") response.writeHead(503).end();
      else response.writeHead(answer.status, Object.fromEntries(answer.headers)).end(await answer.text());
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    t.after(() => proxy.close());
    const url = `http://127.0.0.1:${proxy.address().port}/v1/stream/${stream}`;
    const env = { ...process.env, FRESHET_TOKEN: cluster.token() };
    const child = start(t, command, [...args, url], { cwd: `${ROOT}/examples/producers`, env, stdio: "pipe" });
    child.stdin.end(range(10).join("\n"));
    const [said, [code]] = await Promise.all([text(child.stderr), once(child, "exit")]);
    return { said, code, stored: await values(client.read(stream)) };
  }

  const cases = Object.entries(PROGRAMS).flatMap(([language, program]) => [
    t.test(`${language} stores each record once through refusals and lost answers`, async (t) => {
      const faults = ["lost", null, 503, 429, null, "in doubt", "lost", null, 502];
      const { said, code, stored } = await write(t, program, `${language}/whole`, faults);
      assert.deepEqual([code, stored], [0, range(10)], said);
    }),
    t.test(`${language} takes no proxy's page for a success, and stops there`, async (t) => {
      const { said, code, stored } = await write(t, program, `${language}/cut`, [null, null, 200]);
      assert.deepEqual([code, stored, said.includes("status 200")], [1, [0, 1], true], said);
    }),
  ]);
  await Promise.all(cases);
});
