# Bug 504: a late post that no turn followed dropped later turns

**Found by** an independent test of the chat's fixes.

**How it showed.** A gateway's first copy of a question, or a regeneration from before a reload, was stored after two more turns. Those left the history.

**Cause.** A stored post dropped everything behind its message's place.

**Fix.** It drops only the messages that it [names](bug-481-failed-request-dropped-later-turns.md), with their answers, so it takes effect as of its posting. A late copy is left out, and so is a late question that an edit has named.

**Test.** Three cases on late posts in `chat-failed-posts.test.js`, which fail without the fix. The finder's script shows no harm.
