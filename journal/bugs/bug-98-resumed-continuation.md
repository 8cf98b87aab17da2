# Bug 98: a reload dropped the first half of an answer

**How it showed.** Found by a trial, with no fault. An answer called a tool, and went on after its result. A page that was reloaded meanwhile kept only
the second half, and sent that to the model with the next question. The stream was whole.

**Cause.** The SDK builds a resumed message afresh, and the transport replayed only the last turn.

**Fix.** The replay begins with the message that the turn continues, taken apart into chunks. A tool's input goes as text, so that the page does not run
the tool again. Leaving out the `start` chunk would do for a reloaded page, but one that had stopped in mid-answer would show its words twice.

**Test.** "An answer that continues after a tool's result is resumed whole".

**Cost.** The SDK has no chunk for the user's answer to a request for approval. So a resumed message shows no answered request, and a denial as an error, until the next reload.

**Attempts to break it.** Tools, data and reasoning resume whole. But the first fix replayed a request for approval without its answer, so the page asked again
and the SDK rejected the message. "An answer that continues after an approval is resumed as a valid one" shows that.
