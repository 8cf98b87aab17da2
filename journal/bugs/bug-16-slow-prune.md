# Bug 16: a slow prune deleted the objects of a later backup

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** One prune hung in a listing. A second ran to its end and marked the place as free, a backup succeeded, and the first prune then deleted
its objects. Every command exited with 0.

**The cause.** The prune's note was used as a lock, and nothing can tell a slow holder from a dead one. A DELETE can also land after its sender has ended.

**The fix.** A prune deletes only objects that the cluster has dropped, which no later backup can need. Either an expired backup has the object and the
latest does not, or no backup has it and nothing has been copied from later roots than the latest backup's. Backups leave empty notes to show the second.
So a prune no longer blocks backups, whether it is slow, has failed or was killed.

Publishing the doomed keys was not built. Backups use the cluster's keys, so one that needed a doomed key could not be taken until the cluster had
compacted that object away.

**The tests** are `a_prune_that_is_slow_at_any_step_deletes_nothing_of_a_later_backup` and `what_a_killed_backup_has_copied_is_pruned_after_the_next_backup`.

**The cost.** A PUT for each cut, and two listings for each shard that has garbage. What a killed backup has copied stays until the next complete one.
A backup that overlaps the latest in time is kept.

**Attempts to break it.** The original script finds no harm, and a prune kept all that a backup by `070fa5e` needs. A backup from a machine whose clock was
ahead made a prune delete a later one: see [bug 94](bug-94-backup-clocks.md).
