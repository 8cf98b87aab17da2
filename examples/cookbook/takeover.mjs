// An agent's takeover: a successor goes on from the last step, and the first agent can add nothing more.

import assert from "node:assert/strict";
import { Freshet } from "freshet-client";

const { FRESHET_SERVER = "http://127.0.0.1:4437", FRESHET_TOKEN: token } = process.env;
const client = new Freshet({ url: FRESHET_SERVER.split(","), token });
const run = `cookbook/runs/${crypto.randomUUID()}`;
const PLAN = ["search", "read", "summarize", "reply"];

/** Takes the run over, and does the steps that are left. */
async function work(agent, doStep) {
  // Claim first, and read second. After the claim no earlier agent can add a step.
  const claim = await client.claim(run, { create: true });
  const { records } = await client.page(run, { backwards: true, limit: 1 });
  const done = records.length === 0 ? 0 : PLAN.indexOf(records[0].value.step) + 1;
  for (const step of PLAN.slice(done)) {
    // A step that was done but not recorded is done again, so give outside calls a key such as `${run}/${step}`.
    await doStep(step);
    await claim.append({ agent, step });
  }
}

// The first agent hangs in its third step. It is given up for dead, but wakes after its successor has finished.
const first = work("first", (step) => step === "summarize" && work("second", () => {}));
await assert.rejects(first, { code: "stale_producer" });

const steps = [];
for await (const { value } of client.read(run)) steps.push(`${value.agent}: ${value.step}`);
assert.deepEqual(steps, ["first: search", "first: read", "second: summarize", "second: reply"]);
console.log(steps.join("\n"));
