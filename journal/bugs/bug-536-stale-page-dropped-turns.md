# Bug 536: a page that was behind dropped turns that it had not seen

**Found by** the review of `68a9f1c4`.

**How it showed.** A phone regenerated its last answer. Every turn that a laptop had added since the phone's load left the chat, and nobody got an error.

**Cause.** An edit or a regeneration names the messages that it drops. Before posting, the transport added every ID that the chat had behind that message, so that a page with messages from a server would drop those too.
The list was then what the chat held, and not what the page had seen. A failed regeneration had the same fault in small: it came along with the next question, and dropped an answer that another device had continued, with its tools' results.

**Rule.** A post may replace only what its page has seen, and it counts only if the chat still ends where that was checked. Continuations had this rule already, with `ifNext`. Edits and regenerations now share it, as do the failed ones that a later post brings along.
`SeenHistory` has the page's copies of messages, the turns that it has loaded or followed, and its own requests.

| Option | Verdict |
|---|---|
| Drop only the IDs that the page had, and keep the rest behind the new answer | No error, but the kept turns then follow an answer that they never saw, and the page shows another chat than the stored one. An answer that was continued elsewhere keeps its ID, so it would still be dropped. |
| Refuse unless the page has seen the chat's newest turn | One number, but a page that has asked while behind could not regenerate its own answer, and a page that a server has rendered has no number. |
| Check before posting, without `ifNext` | Of two edits at once, the later replaces the earlier unseen. |
| **Compare what would be replaced with what the page has seen, and post with `ifNext`** | Chosen. No record changes its shape, and stored chats replay as before. |

Only the last was built.

**Cost.** None in requests: the transport read the chat before an edit already. An edit that reaches its route after the page has gone on is now void and calls no model. The page's next post has stored it, without an answer, which is what the page shows.

**Routes that give chunks.** Their overtaken turns counted at first, so the later of two edits replaced the earlier unseen. [A trial](../measurements/trial-of-chats-and-events.md) ended that.

**Tests.** Three cases in `chat-agreement.test.js`, from "a page that is behind can neither regenerate nor edit away later turns" on, and the search in `chat-devices.js`.
Two cases of `chat-failed-posts.test.js` had a page edit away what it had not seen, and two expected a late edit to count. They were replaced.
