# Bug 498: after an accepted loss, an erasure misses a restored copy

**Found by** an independent test of the operator's tools.

**How it showed.** Forty streams were restored with `--as`, and one node's WAL then lost a batch. After `resume`, an erasure of the originals succeeded, and twelve copies still served their records.

**The cause.** A copy's only link was a reference in its original's stand-in, in another shard. Unlike a fork, it had no lineage from which [a repair](bug-107-erasure-misses-an-orphan.md) could add that again.

**The fix.** [The import brings the saved head](bug-516-retry-after-a-restore-by-prefix.md), and with it the names of the copy's original and ancestors. The repair gives each of their stand-ins a reference again.
One run can hold both the reference and the copy's creation, so each later row of the copy repeats up to 8 KiB of those names. If that is not all of them, and the creation is lost, the copy is also noted as untraced.

The repair cannot tell which references are missing, since a restore makes them under made-up IDs. So it adds one under the copy's own ID, once.

**A copy that was made before the cluster's version 3** has no such names, but its stand-ins do. A purge reads every stand-in's references anyway, and now has each such copy log the name. That costs one more call for each reference.
A repair at the upgrade would have needed no step from the operator, but would have stopped all erasures for a scan of every head. The test is `an_erasure_deletes_an_earlier_releases_copy_whose_stand_in_is_lost_after_a_purge`.
A reference that is lost before that purge [leaves no trace](../decisions/what-earlier-releases-did-not-store.md).

**The test** is `an_erasure_deletes_a_restored_copy_whose_stand_in_is_lost_even_with_its_creation`. It replaces an expected failure that had linked a plain stream by hand.
