// Runs the Python client's tests, each file with a cluster of its own behind HAProxy.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { resolve } from "node:path";
import { text } from "node:stream/consumers";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { ROOT, pythonEnvironment, start, startCluster, startHaproxy } from "./rig.js";

const cwd = resolve(ROOT, "clients/python/tests");

describe("Python", { concurrency: true }, () => {
  test("what needs no cluster", async () => {
    const args = ["-m", "unittest", "test_connections.py", "test_names.py", "test_routing.py"];
    await promisify(execFile)("python3", args, { cwd, env: pythonEnvironment() });
  });

  for (const file of ["test_agents.py", "test_client.py", "test_failover.py", "test_feed.py", "test_langgraph.py", "test_langgraph_histories.py", "test_langgraph_threads.py", "test_outcomes.py", "test_runtimes.py", "test_stalled_store.py"]) {
    // LangGraph needs much CPU, of which a crowded machine has little.
    test(file, { timeout: /agents|langgraph/.test(file) ? 600_000 : 180_000 }, async (t) => {
      const cluster = await startCluster(t);
      // Stands in for the application's own server, which hands out tokens.
      const issuer = createServer(async (request, response) => {
        response.end(cluster.token(JSON.parse(await text(request))));
      });
      await once(issuer.listen(0, "127.0.0.1"), "listening");
      t.after(() => issuer.close());

      const env = {
        ...pythonEnvironment(),
        FRESHET_URL: await startHaproxy(t, cluster),
        FRESHET_NODES: JSON.stringify(cluster.nodes),
        STORE_PID: `${cluster.state.store_pid}`,
        ISSUER_URL: `http://127.0.0.1:${issuer.address().port}`,
      };
      const python = start(t, "python3", ["-m", "unittest", "-v", file], { cwd, env, stdio: "pipe" });
      const [output, [code]] = await Promise.all([text(python.stderr), once(python, "exit")]);
      assert.equal(code, 0, output);
      t.diagnostic(output.match(/^Ran [1-9].*/m)[0]);
    });
  }
});
