# Bug 489: a question that its route stored late dropped the later turns

**Found by** an independent test of the clients. The fix of [bug 322](bug-322-question-of-a-failed-post.md) had caused it, so no release has it.

**How it showed.** A user stopped a slow request, and asked twice more. When the route stored the first question, the history ended with that.

**Cause.** The next turn had brought the question along. A replay took its second appearance for an edit.

**Fix.** A replay moves a turn before the first one that follows it. Each post names the newest turn that its page knew, so that a page of the history reads back far enough to see that one.

**Cost.** One number in each message's record. The history is read back to where the posting page had loaded it.

**Tests.** The three on late posts in `chat-failed-posts.test.js`. The finder's script shows no harm in either mode.
