# Bug 374: a resumed chat ran the page's tool again

**Found by** the review of `72a49042`.

**How it showed.** `onToolCall` was called twice for one call.

**Cause.** A resumption replayed every chunk as new.

**Fix.** The transport remembers the calls that it has given its page, and [replays them without running them](bug-437-resume-ended-a-waiting-call.md).

**What is left.** The SDK empties a message when it resumes, and shows a transport no message until the page posts. So a result that the page has yet to post is dropped, and the call waits for one.
No transport can mend that. `reconnectToStream` gets no messages, and `addToolOutput` copies the part that it changes, so no object that the transport has given shows the result.
The only other choice is to run the tool again, which was this bug.

**Cost.** None.

**Test.** "a page that resumes does not run its tool again" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm. `a_resumed_page_keeps_its_unposted_result` is expected to fail.

**An independent trial** of the first fix. A resume during a send still ran the tool twice (436), and a resume ended a waiting call (437). Both are mended, on SDK 6.0.357 and 7.1.30. The mend depends on how often the SDK reads one property.

**[An independent check](../measurements/independent-checks.md) refused the claim that no transport can mend what is left.** A transport could refuse that resumption, though it would then also refuse pages that have no result to lose. Or it could take a function that gives it the page's messages. Neither has been built.

**Since fixed:** [the transport sees its page](../decisions/chat-transport-sees-its-page.md). The test is now "a page that resumes keeps the result that it has yet to post".
