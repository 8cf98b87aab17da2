# Bug 140: a prune took the backup of an overwrite that had not finished

**How it showed.** Found in a review of the fix of [bug 74](bug-74-restore-gaps-and-reruns.md). An overwrite from an old backup deletes a live stream, and writes its copy over some time, or over several runs.
A prune in between deleted that backup, so the stream stayed short for good.

**The cause.** A prune knew nothing of restores.

**The fix.** An overwrite writes [a hold](../../crates/storage/src/backup/hold.rs) beside the backups, and deletes it when it has ended without failures. A prune spares a held backup for seven days from the last run's start.

**The test** is `a_prune_spares_the_backup_of_an_overwrite_until_that_has_finished`. [Bug 158](bug-158-hold-during-a-prune.md) is about a hold that is written while a prune runs.

**The cost.** A new kind of object, which a prune of an earlier release ignores. A restore that is given up keeps its backup, with any stream that has been erased since, for seven days more.

**Without the right to write.** A restore that may only read the backups cannot hold one, and refusing it would stop what works today. A stream that fits one append is safe
even so, as [it is replaced at once](bug-134-overwrite-without-a-copy.md). For a longer one, the run first writes the copy's ops to [a spool](../../crates/storage/src/backup/spool.rs) on its own machine. The next run finishes from there what has been begun, before it looks for a backup.
The tests are `an_overwrite_that_may_not_hold_its_backup_can_be_finished_after_a_prune`, which was expected to fail and now looks at the stream itself, `a_spooled_copy_goes_to_no_stream_but_the_one_that_it_has_begun`
and `an_overwrite_that_may_not_hold_its_backup_finishes_a_stream_from_its_local_copy`.

That costs local disk for the streams that are under way, and the next run must be on the same machine. A restore that is given up leaves their records there, where no erasure reaches.

**Attempts to break it.** A trial found that the end of another restore from the same backup released the hold: a narrower run, or any other if neither had an ID. A prune then left four streams short for good.
A hold's key now has its prefix too, and the hold has version 2. `a_prune_spares_the_backup_of_an_overwrite_until_that_has_finished` has gained such a run, and failed before.
