# Bug 630: a feed reported a rollback after an undo

**Found by** the review of `d26fb34c`.

**How it showed.** A feed had given a deletion without the last records. It resumed after the undo, and failed with `rolled_back`.

**Cause.** A repeat that outgrew a deletion was a rollback if the ID existed. A scan that resumed within the stream also went on in its next life, without `undeleted_ms`.

**Fix.** The inspection says when the present life began, and only the ended life proves a rollback. The scan passes over the next life. This replaces [the look-ahead](undone-deletion-taken-for-a-rollback.md). See [the decision](../decisions/lives-of-a-stream.md).

**Cost.** A field in an inspection of an undone stream, from the cluster's version 4 on.

**Test.** "a repeat that outgrows a deletion which has been undone is no rollback" and the case after it, in `testing/clients/shared/repeats.json`.
