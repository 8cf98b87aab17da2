// Runs names.py in namespaces of its own, with a database and a store that it reaches through files.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readlinkSync } from "node:fs";
import { connect, createServer } from "node:net";
import { resolve } from "node:path";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { program, scratch } from "../browser/rig.js";
import { ROOT, pythonEnvironment, start, startCluster } from "./rig.js";

test("nodes, commands and clients work with a silent name server and dead addresses", { timeout: 180_000 }, async (t) => {
  const { state } = await startCluster(t, ["--nodes=0", "--latency=uniform:1-2", "--put-failure-rate=0"]);
  const folder = scratch();
  const database = new URL(state.sql_url);
  for (const [name, { hostname, port }] of Object.entries({ database, store: new URL(state.store_url) })) {
    const relay = createServer((near) => pipeline(near, connect(port, hostname), near, () => {}));
    await once(relay.listen(resolve(folder, name)), "listening");
    t.after(() => relay.close());
  }
  database.host = "database.test:5432";
  const { PATH, PYTHONPATH } = pythonEnvironment();
  const env = {
    PATH,
    PYTHONPATH,
    PYTHONDONTWRITEBYTECODE: "1",
    OUTER_MOUNTS: readlinkSync("/proc/self/ns/mnt"),
    FRESHET_SQL: `${database}`,
    FRESHET_STORE: "s3://freshet",
    FRESHET_ALLOW_PLAINTEXT: "true",
    AWS_ENDPOINT_URL: "http://store.test:9000",
    AWS_ACCESS_KEY_ID: "freshet",
    AWS_SECRET_ACCESS_KEY: "freshet-secret",
    AWS_REGION: "us-east-1",
  };
  const script = [resolve(ROOT, "testing/clients/names.py"), process.env.FRESHET_BIN ?? program("freshet"), folder];
  const args = ["--map-root-user", "--net", "--mount", "python3", ...script];
  const child = start(t, "unshare", args, { env, stdio: ["ignore", "ignore", "pipe"] });
  const [output, [code]] = await Promise.all([text(child.stderr), once(child, "exit")]);
  assert.equal(code, 0, output);
});
