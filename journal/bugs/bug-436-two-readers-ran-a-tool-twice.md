# Bug 436: a resume during a send ran the page's tool twice

**Found by** an independent test of the chat's fixes.

**How it showed.** The page called `resumeStream` while it still read its answer, and both readers gave it the call.

**Cause.** Each reader copied the list of given calls when it began.

**Fix.** Readers consult the shared list at each call.

**Cost.** None.

**Test.** "a page that resumes while it still reads runs its tool once" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.
