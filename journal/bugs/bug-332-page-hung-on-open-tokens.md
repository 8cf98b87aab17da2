# Bug 332: a page hung for five minutes, and its stop did nothing

**Found by** the review of `72a49042`.

**How it showed.** That followed a refused chunk, or the route's death in its last append.

**Cause.** The turn was done in the chat, but its token stream was neither ended nor closed, and a stop skipped such turns.

**Fix.** A writer that fails closes the token stream with an error. A stop also closes the tokens of the newest turn, and of the one that its page reads, unless they have ended.

**Cost.** One more read in a stop.

**Test.** "a page fails at once if a chunk is refused" and "a stop ends an answer whose route has died after storing it" in `chat-agreement.test.js`, which fail without the fix. Both of the review's scripts show no harm.

**An independent trial** of the first fix. Read, and both scripts show no harm.
