# Bug 328: a stop while a tool ran broke the chat for good

**Found by** the review of `72a49042`.

**How it showed.** Every later question failed, even after a reload.

**Cause.** The call had no result, and the SDK refuses such a prompt.

**Fix.** The transport ends the open calls of earlier messages in what it posts, as errors that say that the call may have run. That also mends chats that are stored already, and those whose routes have died.
The stored call stays as it is. An error chunk would overwrite a result that the page has, since the transport cannot tell the page's tools from the route's.

**Cost.** None.

**Test.** "a chat goes on after a stop while a tool runs" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
