# Bug 751: questions failed in a busy chat

**Found by** [a trial of chats](../measurements/trial-of-chats-and-events.md#what-is-left).

**How it showed.** One question in about 200 failed with "The chat keeps changing". With records of 4 KiB, others failed with 413.

**Cause.** An overtaken post was repeated at once, eight times, and each void turn overtook the other pages' posts. And a record that was too large failed the other turns' records in its process's queue.

**Fix.** A post is repeated with the client's random backoff, for its patience. A refusal for size fails only the records of that turn, since readers can tell that a turn has broken off.

**Cost.** None. In browsers and Bun, where a refusal proves nothing, the whole queue still fails.

**Test.** `a question behind a failed edit is posted until nothing overtakes it` in `chat-failed-posts.test.js`, and `a message that is too large for a record fails no other turn` in `chat-agreement.test.js`.
