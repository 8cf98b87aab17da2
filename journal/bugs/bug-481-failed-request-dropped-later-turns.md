# Bug 481: after a failed request, a chat's next question dropped stored turns

**Found by** an independent test of the clients. The fix of [bug 322](bug-322-question-of-a-failed-post.md) had caused it, so no release has it.

**How it showed.** One tab's regeneration failed, and another tab went on for three turns. The first tab's next question removed those from the history. So did a question whose response was lost, after another tab's edit of it.

**Cause.** A failed post was replayed at the next turn's place, where an edit drops everything behind its message. A replay could not tell whether that post had been stored, and guessed by its text.

**Fix.** Each edit and regeneration has an ID of its own, and names the messages that its page has dropped. A replay skips a failed post that it has seen. Otherwise it drops only named messages, and only from the end, so nothing goes that the chat has gone on from.

**Cost.** An edit stores the IDs that it drops. A transport knows only the messages that it has loaded, read or posted, so a failed edit leaves others in the history.

**Tests.** The first four cases of `chat-failed-posts.test.js`. Three fail without the fix, and the fourth guards the new rule. The finder's script shows no harm in its three modes.
