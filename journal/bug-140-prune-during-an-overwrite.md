# Bug 140: a prune took the backup of an overwrite that had not finished

**How it showed.** Found in a review of the fix of [bug 74](bug-74-restore-gaps-and-reruns.md). An overwrite from an old backup deletes a live stream, and writes its copy over some time, or over several runs.
A prune in between deleted that backup, so the stream stayed short for good.

**The cause.** A prune knew nothing of restores.

**The fix.** An overwrite writes [a hold](../crates/storage/src/backup/hold.rs) beside the backups, and deletes it when it has ended without failures. A prune spares a held backup for seven days from the last run's start.

**The test** is `a_prune_spares_the_backup_of_an_overwrite_until_that_has_finished`. No test covers a hold that is written while a prune runs.

**The cost.** A new kind of object, which a prune of an earlier release ignores. A restore that is given up keeps its backup, with any stream that has been erased since, for seven days more.

**Still open.** A restore that may only read the backups cannot hold one. It says so and goes on, since refusing would stop what works today. A stream that fits one append is safe
even so, as [it is replaced at once](bug-134-overwrite-without-a-copy.md). The expected failure is `an_overwrite_that_may_not_hold_its_backup_can_be_finished_after_a_prune`. A local copy of each stream before its deletion was not tried.

**Attempts to break it.** A tester found that the end of another restore from the same backup released the hold: a narrower run, or any other if neither had an ID. A prune then left four streams short for good.
A hold's key now has its prefix too, and the hold has version 2. `a_prune_spares_the_backup_of_an_overwrite_until_that_has_finished` has gained such a run, and failed before.
