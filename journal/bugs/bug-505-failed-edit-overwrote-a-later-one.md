# Bug 505: a failed edit overwrote another tab's later one

**Found by** an independent test of the chat's fixes.

**How it showed.** The failed edit's text came back with its page's next question, beside the other edit's answer.

**Cause.** The fix of [bug 481](bug-481-failed-request-dropped-later-turns.md) kept the later turns, but still replaced the text.

**Fix.** A failed edit counts only if nothing is left behind its message.

**Test.** "a failed edit overwrites no later edit of another tab" in `chat-failed-posts.test.js`, which fails without the fix. The finder's script shows no harm.
