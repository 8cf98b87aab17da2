# Bug 705: a refusal of a browser's own resend was trusted

**Found by** a tester of the clients.

**How it showed.** A connection broke after a node had done the call, and Chromium sent it again. A stored record failed with `stale_producer` or `not_found`. `erase` took a later stream of the name too.

**Cause.** Only `unknown` put a change in doubt, though such a runtime hides the first attempt.

**Fix.** There, every refusal that a repeat can get leaves its change in doubt. `erase` does not go on to another stream, and fails with `unknown`.

**Cost.** In browsers, Bun and React Native, a fenced holder gets `unknown`, with `stale_producer` as its cause. So does a change to a stream that is deleted under it, and one that is refused until its patience ends.

**What is left** is [bug 756](bug-756-a-resent-configure-is-done-twice.md).

**Test.** `a change that the runtime sends twice is not said to be refused, and erases no later stream` in `resending.test.js`.
