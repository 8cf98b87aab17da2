# Bug 494: once a chat was gone, a stale tab's approval ran its tool again

**Found by** an independent test of the clients.

**How it showed.** One tab approved a payment. The chat expired or was erased. A second tab approved it too, and it ran again.

**Cause.** The check of a continuation looked for a use of the approval, and took an empty chat for none.

**Fix.** An approval counts only while the chat has its answer.

**Cost.** A request for approval that has outlived its chat needs a new question.

**Test.** "an approval runs nothing once its chat is gone" in `chat-agreement.test.js`, which fails without the fix.
