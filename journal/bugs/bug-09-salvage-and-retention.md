# Bug 9: a salvage made retention trim sound records

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** After `accept-loss`, a stream that had lost its creation acknowledged appends and had trimmed each by the next read.
Another lost sound records long before their time. A closed stream with a TTL expired early.

**The cause.** A head is a sum of deltas, and the salvage repaired its settings and its length, but not its cohorts. Without its creation a stream
has no retention, so no append began a cohort, and the last one stayed due for ever. If the lost row had begun a cohort, the records that had joined it
counted as part of the one before. The lost last use was made up for only in streams that could still grow.

**The fix.** A stream without a retention has no trim due, whatever its cohorts say, which also cures streams that were salvaged before. The first write
after a lost row begins a cohort that is due no earlier than any that the row can have begun. Every stream whose last row may be lost counts as used now.

**The tests** are the three in `crates/node/tests/cluster/damage/lifetimes.rs`. Each failed before the fix.

**The cost.** Records after a lost row can stay for as much longer as the next run spans. No format changed.

**Attempts to break it.** Only the two original scripts were run again, and find no harm.
