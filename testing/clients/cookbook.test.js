// Runs every recipe of examples/cookbook, with no more rights than its README says.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync } from "node:fs";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { ROOT, pythonEnvironment, start, startCluster } from "./rig.js";

const COOKBOOK = `${ROOT}/examples/cookbook`;

test("the cookbook", { timeout: 180_000, concurrency: true }, async (t) => {
  const cluster = await startCluster(t);
  const env = {
    ...pythonEnvironment(),
    FRESHET_SERVER: cluster.urls.join(),
    FRESHET_TOKEN: cluster.token({ read: ["cookbook/"], write: ["cookbook/"] }),
  };
  const recipes = readdirSync(COOKBOOK).filter((name) => /\.(mjs|py)$/.test(name));
  assert.ok(recipes.length >= 5);
  const run = (recipe) => async (t) => {
    const command = recipe.endsWith(".py") ? "python3" : "node";
    const child = start(t, command, [recipe], { cwd: COOKBOOK, env, stdio: "pipe" });
    const [result, errors, [code]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "exit")]);
    assert.deepEqual([errors, code, result.length > 0], ["", 0, true]);
  };
  await Promise.all(recipes.map((recipe) => t.test(recipe, run(recipe))));
});
