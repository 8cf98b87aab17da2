// The command line, and so the Rust client, behind a proxy that speaks only HTTP/1.1.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { program, scratch } from "../browser/rig.js";
import { range, start, startCluster, startNginx } from "./rig.js";

test("the command line works through nginx without HTTP/2", { timeout: 180_000 }, async (t) => {
  const cluster = await startCluster(t);
  const folder = scratch();
  const [key, certificate] = ["key.pem", "certificate.pem"].map((file) => resolve(folder, file));
  let secureUrl;
  const plainUrl = await startNginx(t, cluster, (settings) =>
    settings.replace(/listen (\S+):\d+;/, (line, host) => {
      const request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=proxy";
      const extensions = `-addext subjectAltName=IP:${host} -addext basicConstraints=CA:FALSE`;
      const args = [...`${request} ${extensions}`.split(" "), "-keyout", key, "-out", certificate];
      execFileSync("openssl", args, { stdio: "ignore" });
      secureUrl = `https://${host}:14436`;
      return `${line} listen ${host}:14436 ssl; ssl_certificate ${certificate}; ssl_certificate_key ${key};`;
    }),
  );
  // A token for only some streams is not shown the nodes, so nothing can go around the proxy.
  const token = cluster.token({ read: ["proxied/"], write: ["proxied/"] });

  for (const [stream, url] of [["proxied/plain", plainUrl], ["proxied/secure", secureUrl]]) {
    const env = { FRESHET_SERVER: url, FRESHET_TOKEN: token, FRESHET_CA: certificate };
    const run = async (line, input = "") => {
      const freshet = process.env.FRESHET_BIN ?? program("freshet");
      const child = start(t, freshet, line.split(" "), { env, stdio: "pipe" });
      child.stdin.on("error", () => {}).end(input);
      const [output, errors, [code]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "exit")]);
      assert.equal(code, 0, errors);
      return output;
    };
    const lines = range(50_000).map((number) => `${number}\n`).join("");
    await run(`create ${stream} --type text`);
    const [tailed] = await Promise.all([run(`tail ${stream} --from 0`), run(`append ${stream} --close`, lines)]);
    assert.ok(tailed === lines);
  }
});
