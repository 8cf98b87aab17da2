# Bug 758: a chat that was mounted again during a post lost the question or its answer

**Found by** a tester of the chats' fixes.

**How it showed.** If the post failed, the question stayed on the page and was never stored. If it was slow, an attached page got neither the answer nor its calls.

**Cause.** Since the fix of [bug 704](bug-704-chat-opened-again-lacked-turns.md), a new chat's state began without the earlier chat's open and failed posts.

**Fix.** A new chat resumes only once the earlier chat's posts have ended. If it shows the same messages, it takes over the posts that have not succeeded.

**Cost.** None. The failure of such a post is still told only to the chat that has made it.

**Test.** The two cases `a chat that is mounted during a post …` in `chat-pages.js`.
