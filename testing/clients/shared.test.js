// Runs the shared cases with each client, against one cluster.

import { test } from "node:test";

import { cases, probingCases } from "./shared/cases.js";
import { runWithEachClient } from "./shared/run.js";
import { scriptingCases } from "./shared/scripting-cases.js";

test("every client behaves alike", { timeout: 300_000, concurrency: true }, (t) =>
  runWithEachClient(t, cases, { ...probingCases, ...scriptingCases }),
);
