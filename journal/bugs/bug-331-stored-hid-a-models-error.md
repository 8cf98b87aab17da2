# Bug 331: `stored` succeeded though the model had failed

**Found by** the review of `72a49042`.

**How it showed.** A provider's refusal reached the page, but not the route.

**Cause.** `streamText` makes a chunk of such an error, and the writer counted only exceptions.

**Fix.** An `error` chunk fails `stored`. It is sent behind the answer's other chunks, since a page reads no further than it.

**Cost.** `stored` has only the chunk's text. The details go to `streamText`'s `onError`.

**Test.** "the route is told of a model's error, and the page of all that is kept" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
