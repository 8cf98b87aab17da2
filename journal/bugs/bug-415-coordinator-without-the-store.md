# Bug 415: a coordinator that was cut from the store stopped every audit, sweep and purge

**How it showed.** Found by an independent test of the core. The oldest of five nodes had no shards, and was cut from the store. A purge was still at its sweep after 90 s.

**The cause.** Only a node with shards was sealed for being cut from the store, but the oldest node does that work for all.

**The fix.** The coordinator is sealed for it too. It rejoins as the youngest, once it reaches the store.

**The test** is `a_coordinator_without_shards_that_is_cut_from_the_store_holds_up_no_audit`, which fails without the fix. The finder's script finds no harm.

**A later independent check.** A coordinator without shards is sealed if the store hangs or answers 403, and the purge ends. If it gets 503, or is cut from the log buckets alone, purges and sweeps still stop (458).

**A later independent check.** The two oldest nodes, both without shards, were cut from the store at once, and a writer was killed. A purge ended after 37 s, and left no deleted record. It held.
