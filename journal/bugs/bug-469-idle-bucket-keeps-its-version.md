# Bug 469: an idle cluster's bucket did not learn that its upgrade was final

**How it showed.** [The promise check](../decisions/promise-check.md) found that the old release's `backup` and `rebuild` still worked on a finalised cluster, until that had stored something. A rebuild then took the version back.

**The cause.** Those commands learn the version from the markers, and a node saved one only after a change to its shards.

**The fix.** A rise of the version now starts a round of the garbage collector, which saves a marker. That costs each node one marker for each upgrade.

**The test** is `the_bucket_of_an_idle_cluster_learns_that_its_upgrade_is_final`.
