# Bug 788: a recovered node's WAL can wait for the next daily sweep

**Open.** **Found by** the set-up of `a_deleted_stream_comes_back_whole_until_something_makes_its_deletion_final`, once other changes had shifted its first seed's times.
After a rebuild and two crashes, the WALs of four recovered nodes were still in the bucket two minutes later, though their markers were gone. A purge removed them.

**The cause,** by reading. `orphaned_ring_keys` deletes a finished WAL only if the roots are up to the map. If they are not at the sweep that follows a failover, nothing calls for another before `--sweep-every`, by default a day.
That is at the edge of the default `--reclaim-within`, and beyond a shorter one.

**No fix has been tried.** The sweeper could go again while it has held such keys back, with a pause that grows, since a stopped shard can keep the roots behind for days.
The bug has no test of its own. `rig.until_trimmed()` in place of `until_checkpointed` shows it in that test, at `0c50f482`.
