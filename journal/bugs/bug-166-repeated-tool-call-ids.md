# Bug 166: a reload mixed up tool calls that had the same ID

**How it showed.** Found by a trial, which attacked the fix of [bug 148](bug-148-stale-copy-of-an-answer.md). Some providers number the calls of each step anew. A reloaded chat then had the first call twice, and not the second.

**The cause.** Each stored call was matched with the first call of that ID in the page's copy.

**The fix.** Calls are matched in order, each once.

**The test** is "calls of two steps that have the same ID keep their own results", which fails without the fix.

In the trial's case the reloaded chat now has each call with its own result. It still differs from the open page, where the SDK's `addToolOutput` has written the second result into both calls.

**The cost.** None.
