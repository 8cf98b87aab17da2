# Bug 322: a question whose request had failed was never stored

**Found by** the review of `72a49042`.

**How it showed.** The page kept the question, and the model answered it with the next. The history lacked it, and its edit brought dropped messages back.

**Cause.** A route stores only the last message, and the page brought no earlier one along.

**Fix.** The transport remembers the messages whose requests have failed, edits and regenerations included, and posts them as `follows`. A replay skips one that was stored after all.

**Cost.** A page of the history cannot begin at such a turn, so it may read a little further back.

**Test.** "a question or an edit whose request has failed is stored with the next" and "a question whose response was lost is stored once, and its answer can be resumed" in `chat-agreement.test.js`, which fail without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
