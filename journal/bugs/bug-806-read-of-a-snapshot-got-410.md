# Bug 806: a read from `offset=snapshot` got 410 after a compaction

**Found by** the review of `d26fb34c`, as a lead.

**The cause.** An owner decides a read again if its run is collected while it waits for the store. It did so from the first snapshot's number, which a later snapshot had trimmed.

**The fix.** It begins again from the latest snapshot. That costs nothing.

**The test** is `a_read_of_a_snapshot_that_is_replaced_meanwhile_gives_the_new_one`.
