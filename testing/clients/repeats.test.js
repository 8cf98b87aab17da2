// What the feeds of TypeScript and Python make of repeats. A stand-in for a node gives each the lines of shared/repeats.json.
//
// A line there has a stream's ID, and then a range of records, `undeleted@TIME` or `deleted@TIME`. All have the same name.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

import { Freshet } from "../../clients/typescript/dist/index.js";
import { ROOT, pythonEnvironment, range } from "./rig.js";

const PYTHON = `
import sys
from freshet import Freshet, FreshetError
with Freshet(sys.argv[1], direct=False, patience=0) as client:
    try:
        for it in client.feed("", live=False):
            state = "deleted" if it.deleted else f"{it.records[0].seq}-{it.next}"
            print(it.id, state + (f" undeleted@{it.undeleted_ms}" if it.undeleted_ms else ""))
    except FreshetError as error:
        print(error.code)
`;

function toLine(text) {
  if (text.startsWith("at ")) return { position: text.slice(3), up_to_date: false };
  const number = (pattern) => text.match(pattern)?.slice(1).map(Number) ?? [];
  const [first, next = 0] = number(/(\d+)-(\d+)/);
  const [[deleted_ms], [undeleted_ms]] = [number(/ deleted@(\d+)/), number(/undeleted@(\d+)/)];
  const next_offset = `${`${next}`.padStart(16, "0")}_${"0".repeat(16)}`;
  const state = { stream: "s", id: text[0], next, next_offset, closed: false, deleted: first === undefined };
  if (state.deleted) return { change: { ...state, deleted_ms } };
  const records = range(next - first);
  return { change: { ...state, undeleted_ms, first, records, timestamps_ms: records.map(() => 2) } };
}

const followers = {
  async TypeScript(url) {
    const given = [];
    try {
      for await (const it of new Freshet({ url, direct: false, patienceMs: 0 }).feed("", { live: false })) {
        const state = it.deleted ? "deleted" : `${it.records[0].seq}-${it.next}`;
        given.push(`${it.id} ${state}${it.undeletedMs ? ` undeleted@${it.undeletedMs}` : ""}`);
      }
    } catch (error) {
      given.push(error.code);
    }
    return given;
  },
  async Python(url) {
    const { stdout } = await promisify(execFile)("python3", ["-c", PYTHON, url], { env: pythonEnvironment() });
    return stdout.trim().split("\n");
  },
};

const cases = JSON.parse(readFileSync(`${ROOT}/testing/clients/shared/repeats.json`, "utf8"));
for (const { name, lines, inspected, given } of cases) {
  for (const [language, follow] of Object.entries(followers)) {
    test(`${language}: ${name}`, async (t) => {
      const feed = [...lines.map(toLine), { position: "end", up_to_date: true }];
      const node = createServer((request, response) => {
        const answer = request.url === "/v1/feed" ? feed : [[{ found: inspected }]];
        request.resume().on("end", () => response.end(answer.map((it) => `${JSON.stringify(it)}\n`).join("")));
      });
      await once(node.listen(0, "127.0.0.1"), "listening");
      t.after(() => node.close().closeAllConnections());
      assert.deepEqual(await follow(`http://127.0.0.1:${node.address().port}`), given);
    });
  }
}
