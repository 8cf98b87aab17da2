# Bug 498: after an accepted loss, an erasure misses a restored copy

**Found by** an independent test of the operator's tools.

**How it shows.** Forty streams were restored with `--as`, and one node's WAL then lost a batch. After `resume`, an erasure of the originals succeeded, and twelve copies still served their records.

**The cause.** A copy's only link is a reference in its original's stand-in, in another shard. Unlike a fork, it has no lineage from which [a repair](bug-107-erasure-misses-an-orphan.md) could add that again.

**It is open, and no fix has been tried.** The copy's head should name its ancestors, which changes imports, the WAL and tables. Without that, a repair could only note every restored stream as untraced, though most have no link to lose.

**The test** `an_erasure_names_a_restored_copy_whose_stand_in_is_lost` is expected to fail.
