# Bug 73: a recovery believed the first two log buckets

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Two buckets acknowledged some appends, the owner died, and one of the two lost those objects. The other answered 50 ms
later than the rest. The records vanished, and their numbers were used again.

**The cause.** Two fences settled a slot, without a look at what the third bucket had.

**The fix.** Wherever a recovery meets or puts a fence, it waits up to 1 s for the last bucket, and an object there counts. The audit now lists each
bucket from the recovered end, and not only beyond the fences. An object there whose header says that the end was durable stops the shards.

**The tests** are `a_recovery_hears_the_last_bucket_before_it_fixes_the_end` and
`the_audit_finds_acknowledged_batches_in_a_bucket_that_the_recovery_did_not_hear`.

**The cost.** While a bucket is down, each round of fences takes a second.

**What failed.** Not waiting for a bucket that had been silent for a second already. A bucket that takes 400 ms looks silent for ever,
because requests to it are cancelled after 200 ms.

**What is left.** If one bucket loses the very last object while the only other copy is out of reach, nothing shows that it was acknowledged.

**Attempts to break it.** The code was read for WALs in two and in three buckets, and 400 fresh seeds of the simulation with three log buckets passed. A loss that only the audit
finds comes to light after the shards were served: see [bug 7](bug-07-long-gaps.md) and [bug 8](bug-08-resume-reuses-numbers.md). A backup still believed the first two buckets: see [bug 93](bug-93-tools-over-a-reported-gap.md).
