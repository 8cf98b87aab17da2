# Bug 475: a chat's pages put a question in the wrong place

**Found by** seed 52 of the search over chats, on busy cores. No release had this.

**How it showed.** A tab's question was stored, but its response was lost. Another tab asked, and then the first did. `loadPage` and `loadMessages` disagreed on the order.

**Cause.** A page posts such a question again with its next one. A replay of the newest turns assumed that any stored copy lay just before that turn, and so could begin behind the copy.

**Fix.** A replay begins no later than the stored copy, or else at the chat's start.

**Cost.** If the question was never stored, the page that reaches it reads the whole chat.

**Test.** "a question whose response was lost keeps its place before another tab's", which fails without the fix. The seed depends on timing, and did not fail again, so the test was built from its log.
