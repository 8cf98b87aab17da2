# Bug 750: an edit dropped words that its page had never shown

**Found by** [a trial of chats](../measurements/trial-of-chats-and-events.md#what-is-left).

**How it showed.** A page loaded during another device's answer, did not resume, and edited the question. The answer was gone.

**Cause.** Every turn that a page had loaded or begun to read counted as seen to its end.

**Fix.** An unfinished answer counts as far as the page has been given its chunks, letter for letter. Only the answers that a page has asked for itself count whole, so that it can leave one and regenerate.

**Cost.** A page must resume another device's running answer before it can drop that. Words that the model says after an accepted edit are still dropped with their answer.

**Test.** `an edit drops no word of a running answer that its page has not shown` in `chat-failed-posts.test.js`.
