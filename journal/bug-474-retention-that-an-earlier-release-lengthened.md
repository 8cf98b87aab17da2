# Bug 474: shortening a retention that 0.2.0 has lengthened destroys records early

**Found by** an independent test of the fixes. Old records got a first retention of 60 s under 0.2.0, which was lengthened to an hour. After the upgrade it was cut to 30 s, and they were gone at once.

**The cause.** The fix of [bug 450](bug-450-shortened-retention-destroys-records-early.md) derives a cohort's beginning from when it is due. Release 0.2.0 lengthens a retention without its slack,
so that beginning is too early by a sixteenth of the difference. No record leaves before the new retention has passed since its timestamp.

**It is open,** and nothing has been built. A head does not say which release has made its cohorts. To trust only `due` less the retention would bring back bug 316.
A fix needs a mark in the cohorts, which is a new format of tables and of the WAL.

**The test,** which is expected to fail, is `a_first_retention_that_an_earlier_release_has_lengthened_counts_from_its_change`.
