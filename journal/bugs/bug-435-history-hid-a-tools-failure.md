# Bug 435: the history kept a confirmation in place of a tool's failure

**Found by** an independent test of the chat's fixes.

**How it showed.** A page confirmed a call with a result, and the route then reported that the tool had failed. Every load showed the confirmation.

**Cause.** The fix of bug 321 ranked a result above an error, even against the turn's own answer.

**Fix.** An answer has the last word on each call whose posted copy was up to date. The transport restores only calls that have an approval.

**Cost.** None.

**Test.** "the outcome that a route gives a call replaces the page's confirmation" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.
