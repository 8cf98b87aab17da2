# Bug 147: nothing kept the records that a fork read past a source that was gone

**How it showed.** Found by a trial, which attacked the fixes of [bug 69](bug-69-seeds-that-blamed-the-test.md) and [bug 132](bug-132-narrowed-for-a-lost-deletion.md).
B forked A, and C forked B. Both were deleted, so B was gone, and then C's deletion was lost with a WAL. After `cluster resume`, C and a new fork of it read A's records.
But `restore --prefix` gave those as lost, and once A was deleted they were.

**The cause.** A read goes straight to the ancestor that stores the records. The repair and the backup's reader still took a missing source for the end of the chain.

**The fix.** The repair gives the nearest ancestor that is left a reference to all that the fork reads from it, and goes on up the chain from there. A backup's reader
finds the ancestor as a live read does, by `Lineage::locate`.

**The tests** are `a_fork_whose_source_is_gone_keeps_what_it_inherits_from_further_up` and `a_fork_whose_source_is_gone_is_restored_with_what_it_inherits_from_further_up`. Both failed without the fix.
The trial's case now loses no record.

**Its cost.** The ancestor keeps those records for as long as the fork, and for up to `--reclaim-within` after it.
