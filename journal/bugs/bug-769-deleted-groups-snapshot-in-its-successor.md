# Bug 769: a deleted group's snapshot landed in its successor

**Found by** a tester of subscriptions and groups.

**How it showed.** A relay paused briefly after a group's commit, while the group was deleted and joined anew. The new group then had the old one's position, and skipped records for good.

**Cause.** The node read the group's stream, appended a snapshot and trimmed, all by name.

**Fix.** The append and the trim require the offset at which the read ended, and a read's later chunks name the first one's stream.
Three more places had the same mistake, and have the same fix: the compaction of the tenants' settings, a subscription's trim and withdrawal, and the read of its state.

**Cost.** None.

**Test.** `a_deleted_groups_snapshot_stays_out_of_its_successor`. The three other places were found by reading, and have no test of the race.
