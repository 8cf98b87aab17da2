# Bug 330: `resumeStream` left a cut answer, or showed one without its question

**Found by** the review of `72a49042`.

**How it showed.** A page that resumed after its answer had finished kept the cut one. A page that resumed another tab's turn got only the answer.

**Cause.** The transport looked only at the chat's newest turn.

**Fix.** It resumes the turn that the page has not read to its end. It takes another only if the page has that turn's message.

**Cost.** A page must load the chat again to see another tab's new turn.

**Test.** "a page resumes its cut answer after that has finished" and "a page resumes no answer whose question it lacks" in `chat-agreement.test.js`, which fail without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
