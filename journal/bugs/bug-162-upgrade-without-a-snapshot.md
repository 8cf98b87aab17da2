# Bug 162: the upgrade of a young cluster repaired no references

**How it showed.** Found by a trial on real processes. After an upgrade from `070fa5e`, forks of forks were not given [their ancestors' names](bug-107-erasure-misses-an-orphan.md#forks-of-earlier-releases).

**The cause.** The repair began when a snapshot of the map had an earlier version. A cluster with a short log has no snapshot, and its commands look like a new cluster's.

**The fix.** A node whose pairing has no life, as only an earlier release's lacks, logs `Upgraded` before it joins. So does `adopt-copy`. That begins a repair of all shards, unless there has been one.

The review suspected the same of retired log buckets. Those need no snapshot, since replaying each `Finish` retires them.

**The tests** are `the_upgrade_of_a_cluster_without_a_snapshot_of_its_map_begins_a_repair`, and `an_upgrade_has_all_fork_refs_repaired_once_though_the_log_has_a_salvage`,
for a first fix that took the repair of any one shard for enough.

**The cost.** A new command, and a flag in the map.
