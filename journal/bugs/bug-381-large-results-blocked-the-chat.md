# Bug 381: large results of tools blocked the next message

**Found by** the review of `72a49042`.

**How it showed.** After nine results of 1 MB, a question was refused until a reload, and an approval for good.

**Cause.** The page amended every call of a new answer, and the posted answer had to fit in one record.

**Fix.** The transport remembers the calls that it has read, and amends only those that the page has advanced. A posted answer, or a message's marks, are stored in pieces if they are too large. That replaces the separate records for rescues, which are still read.

**Cost.** Pages of 0.2.0 ignore the pieces, so they cannot show such an answer.

**Test.** "an answer with more results than a record holds takes an approval, and a question" in `chat-agreement.test.js`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
