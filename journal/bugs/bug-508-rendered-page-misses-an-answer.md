# Bug 508: a page that a server has rendered misses an answer that ends before it resumes

**Found by** an independent test of the chat's fixes.

**How it showed.** The server's load left an unfinished answer out. It finished before the page resumed, so the page showed only the question. The chat had the answer.

**Cause.** The page's transport has loaded nothing, and the SDK shows it no messages on a resume. So it cannot tell whether the page has a finished answer.

**Open. What was tried.** Such a transport replayed the newest answer even if it was finished. That passed the test. But a page that had the answer already got its calls in `onToolCall` again, and the SDK ran `onFinish` and `sendAutomaticallyWhen`, which can call the model at each reload. A transport can withhold the calls, but not the other two. A fix needs the server to tell the page what it has left out, which is a new interface.

**Test.** `a_rendered_page_gets_a_finished_answer` is expected to fail. The case behind it is the one that the attempt broke.

**Not tried:** giving the transport a function that returns the page's messages. That would serve [bug 374](bug-374-resume-ran-a-tool-again.md) too.

**Since fixed:** [the transport sees its page](../decisions/chat-transport-sees-its-page.md). The test is now "a page that a server has rendered gets an answer that has finished since".
