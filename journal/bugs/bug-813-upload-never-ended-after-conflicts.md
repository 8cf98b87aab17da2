# Bug 813: an upload never ended if each new key met a conflict

**Found by** the review of `d26fb34c`. A proxy gave S3's 409 to the first conditional PUT of each key, and a purge and a restore never ended.

**The cause.** S3 asks for such a PUT to be repeated, but each attempt at a blank took a new key. No real store is known to report a conflict for a key that nobody else writes.

**The fix.** A blank that has failed with an answer is repeated once at its key. The repeat is a random number, so the upload's `If-Match` does not fit a first blank that lands late.

**The cost.** Twice as many PUTs of blanks while a store fails.

**The test** is `a_checkpoint_ends_though_each_blank_first_meets_a_conflict`, which failed without the fix.
