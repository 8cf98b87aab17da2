# Bug 832: one lost claim left only a rebuild

**Found by** reading, when [the claims](../decisions/copies.md#what-is-left) were built. If the store lost or damaged the database's last claim, no node started until the object was restored or the database rebuilt.

**The cause.** The claim is what tells the cluster's bucket from an empty one or an earlier copy, and `adopt-database` demanded it too.

**The fix.** `adopt-database` also accepts a bucket of the right name that has a marker of that claim's generation, if the database is behind no marker. It writes a lost claim again, so that the chain has no gap.
A damaged claim stays, as a torn one does, and the next takes its place. Nodes still refuse by themselves, since only an operator knows that the volume is the right one.

**What is left.** A claim under which no node has saved a marker still needs `rebuild --replace`.

**The tests** are `adopting_the_database_replaces_a_last_claim_that_is_lost_or_damaged`, which fails without the fix, and `adopting_the_database_puts_no_claim_into_an_empty_bucket_or_a_copy_from_before_that_claim`.
