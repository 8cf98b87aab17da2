// The code that docs/protocol.md gives for writing with a stock client, run as it stands there.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { DurableStream, IdempotentProducer } from "@durable-streams/client";
import { retryingFetch } from "../../../examples/producers/retrying-fetch.mjs";

const AsyncFunction = (async () => {}).constructor;
const page = readFileSync(new URL("../../../docs/protocol.md", import.meta.url), "utf8");
const section = page.split("### Writing with a stock client")[1];
const recipe = (language) => section.split("```" + language + "\n")[1].split("```")[0];

/** Gives the records slowly enough that they make many batches, several in flight at once. */
export async function* paced(records) {
  for (const record of records) yield await sleep(3, record);
}

/** `overrides` replaces what the recipe imports. */
export function writeWithNpm(url, records, overrides) {
  const scope = { DurableStream, IdempotentProducer, retryingFetch, url, records, ...overrides };
  const code = recipe("js").replace(/^import .*$/gm, "");
  return new AsyncFunction(...Object.keys(scope), code)(...Object.values(scope));
}

/** Returns the exit code. `edit` may change the recipe first. */
export async function writeWithPython(url, records, edit = (code) => code) {
  const inputs = "import json, sys\nurl, records = sys.argv[1], json.loads(sys.argv[2])\n";
  const code = inputs + edit(recipe("python"));
  const cwd = fileURLToPath(new URL("../../../examples/producers", import.meta.url));
  const options = { cwd, stdio: ["ignore", "inherit", "inherit"] };
  const child = spawn("python3", ["-B", "-c", code, url, JSON.stringify(records)], options);
  return (await once(child, "exit"))[0];
}
