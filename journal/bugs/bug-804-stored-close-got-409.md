# Bug 804: a close that had been stored got 409 after a failover

**Found by** the review of `d26fb34c`, as a lead.

**The cause.** A relay sends a close again after a crash. One with metadata and no producer passes for a repeat only while the stream has that metadata. If another change had replaced it, the close was refused as a second one.

**The fix.** After that refusal the relay reads the dead owner's WAL, as for [bug 800](bug-800-fenced-producer-got-unknown.md). Where that cannot tell, the outcome is `unknown`.

**The cost.** That read.

**The test** is `a_close_that_was_stored_at_a_crash_succeeds_though_its_metadata_has_been_replaced`.
