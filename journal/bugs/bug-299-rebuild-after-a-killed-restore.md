# Bug 299: a rebuild after a killed restore accepted later offsets

**How it showed.** The review of `72a49042` found it. A restore was killed once it had copied the objects, and `freshet rebuild` finished it, as a node had advised. Readers with offsets from after the backup then skipped records.

**The cause.** Only the restore's own call of the rebuild began an era.

**The fix.** A rebuild begins an era whenever the latest root is a restore's marker, which its floor shows. The restore's special entry point is gone.

**The cost.** None.

**The test** is `a_restore_that_a_rebuild_finishes_refuses_only_the_originals_later_offsets`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm.
