# Bug 329: a stop near the end kept words that no tab had shown

**Found by** the review of `72a49042`.

**How it showed.** Every tab ended the answer early, but the history had all of it.

**Cause.** The writer waited for its tokens only if it already knew of a stop.

**Fix.** It always waits, and stores only the chunks that the token stream has taken.

**Cost.** The answer is stored one commit later.

**Test.** "a stop that overtakes an answer's last words keeps none of them" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. The script shows no harm. In 180 turns with stops and reloads through node faults, every page matched its history.
