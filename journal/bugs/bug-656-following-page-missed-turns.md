# Bug 656: a following page missed turns for good

**Found by** the review of `d26fb34c`.

**How it showed.** A page lacked another device's turn, without an error: the first turn of a new chat, an answer that began after a later turn, or a turn from its time offline.

**Cause.** The follower guessed from the newest turn and from a list of bad cases whether the page was behind. A reload also began at the page's first message, even if that was the page's own question to an empty chat.

**Fix.** The follower keeps the position up to which the page shows every record. It passes a record only if the page has posted that, or has read its answer to the end, and reloads at any other. `older()` reads from the latest reload.

**Cost.** A few more reloads, such as one after a question that has brought a failed post along.

**Test.** The three cases that begin with `shows` at the end of `chat-follow.test.js`, `pages back to an answer as that is now`, and the search in `chat-followers.js`.
