// The marks of open bugs, in JavaScript and in Python, excuse nothing but their own bug.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

import { expectFailure } from "./expected-failure.js";
import { ROOT, pythonEnvironment } from "./rig.js";

const BUG = "bug 1";
/** A test's body in each language, and whether the mark accepts it. */
const BODIES = [
  [() => assert.equal(1, 2, "bug 1: wrong"), "self.assertEqual(1, 2, 'bug 1: wrong')", true],
  [() => {}, "pass", false],
  [() => assert.fail("bug 12"), "self.fail('bug 12')", false],
  [() => Promise.reject(new Error("bug 1")), "raise OSError('bug 1')", false],
];

test("JavaScript's mark accepts only a failed assertion that names its bug", async () => {
  for (const [body, , isAccepted] of BODIES) {
    await assert[isAccepted ? "doesNotReject" : "rejects"](expectFailure(BUG, "a_test", body));
  }
});

test("Python's mark accepts only a failed assertion that names its bug", () => {
  for (const [, body, isAccepted] of BODIES) {
    const program = `
import unittest
from expected_failure import expect_failure
class Marked(unittest.IsolatedAsyncioTestCase):
    @expect_failure("${BUG}")
    def test_plain(self): ${body}
    @expect_failure("${BUG}")
    async def test_async(self): ${body}
result = unittest.main(exit=False).result
print(len(result.errors + result.failures))`;
    const options = { cwd: `${ROOT}/clients/python/tests`, env: pythonEnvironment(), encoding: "utf8" };
    const { stdout, stderr } = spawnSync("python3", ["-c", program], options);
    assert.equal(stdout.trim(), isAccepted ? "0" : "2", stderr);
  }
});
