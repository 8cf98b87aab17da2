# Bug 401: a reload erased approvals from the history

**Found by** an independent test of the clients.

**How it showed.** After a reload in a continued answer, the next continuation dropped an approval, and turned a denial into an error without its reason.

**Cause.** No chunk of the SDK's version 6 carries a decision. The page's rebuilt copy lacked them, and replaced the stored one.

**Fix.** The transport puts the decisions back before it posts, and a replay keeps them against any copy.

Version 7 has such a chunk, and a replay uses it wherever the SDK shows that it takes one. The resumed page then has every decision: "a page that resumes an answer shows its user's decisions".

**What is left.** Version 6 can be given a denial only without its decision, and its own `validateUIMessages` refuses that. So there the resumed page itself shows a denial as an error, and an approved call without a result as still streaming, until it loads the chat again.

**Cost.** None.

**Test.** "a reload in a continued answer takes no decision from the chat or the model" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm. `a_resumed_page_shows_a_denial` is expected to fail.

**An independent trial** of the first fix. The script shows no harm.

**Not tried:** refusing such a resumption with an error. A second reading of version 6.0.357 found no chunk that sets a decision.

**Since fixed:** [the transport sees its page](../decisions/chat-transport-sees-its-page.md). The test is now "a page that resumes shows a denied call as denied".
