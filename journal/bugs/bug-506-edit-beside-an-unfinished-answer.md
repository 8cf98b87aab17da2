# Bug 506: a trim undid an edit that was made beside an unfinished answer

**Found by** an independent test of the chat's fixes.

**How it showed.** As [bug 492](bug-492-retention-undid-an-edit.md), if another tab's answer was under way during the edit.

**Cause.** The edit could not name that answer, and the replay stopped dropping there.

**Fix.** An answer goes with its question.

**Test.** "an edit drops an unfinished answer with its question, also after a trim" in `chat-failed-posts.test.js`, which fails without the fix. The finder's script shows no harm.
