// The mark of a test that shows an open bug, like Rust's `#[should_panic(expected = "bug N")]`.

import assert from "node:assert/strict";

/**
 * Runs `check`, and resolves only if that fails an assertion whose message has the words `bug`. `name` is what
 * docs/known-issues.md calls the test.
 */
export async function expectFailure(bug, name, check) {
  try {
    await check();
  } catch (error) {
    if (error instanceof assert.AssertionError && new RegExp(`${bug}\\b`).test(error.message)) return;
    throw error;
  }
  assert.fail(`${name} passes. Remove its mark, and its known issue.`);
}
