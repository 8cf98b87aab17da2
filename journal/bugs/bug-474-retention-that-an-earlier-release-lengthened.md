# Bug 474: shortening a retention that 0.2.0 has lengthened destroys records early

**Found by** an independent test of the fixes. Old records got a first retention of 60 s under 0.2.0, which was lengthened to an hour. After the upgrade it was cut to 30 s, and they were gone at once.

**The cause.** The fix of [bug 450](bug-450-shortened-retention-destroys-records-early.md) derives a cohort's beginning from when it is due. Release 0.2.0 lengthens a retention without its slack,
so that beginning is too early by a sixteenth of the difference. No record leaves before the new retention has passed since its timestamp.

**The fix.** A head does not say which release has made its cohorts, but nothing that 0.2.0 did is later than the upgrade. So a shortening [trusts no age](../../crates/core/src/stream/decision.rs) from before the cluster's version rose to 2.
Such a record counts from then, or from `due` less the old retention if that is earlier. That also covers a write for which 0.2.0 took over 10 s.

The first owner that sees version 2 notes the time in `clock/upgraded`. Any later time is safe too, so a node that misses the note writes its own, and no backup carries it.
A mark in each cohort would have been a new format of tables and of the WAL. To trust only `due` would bring back bug 316.

**The cost** is one GET after a node gets its first shard, for which nothing waits, and one PUT for each cluster. Records from before the upgrade, or a whole restore, can count as up to a sixteenth of the old retention younger, as under 0.2.0.

**The tests** are `a_first_retention_that_an_earlier_release_has_lengthened_counts_from_its_change`, which was expected to fail, and `a_shortened_retention_counts_from_no_earlier_than_the_upgrade_under_any_later_node`.
The finder's script gives 0, and 10 without the fix.
