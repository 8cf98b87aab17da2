# Bug 788: a recovered node's WAL could wait for the next daily sweep

**Found by** the set-up of `a_deleted_stream_comes_back_whole_until_something_makes_its_deletion_final`, once other changes had shifted its first seed's times.
After a rebuild and two crashes, the WALs of four recovered nodes were still in the bucket two minutes later, though their markers were gone. A purge removed them.

**The cause.** A sweep deletes a finished WAL only if the roots are up to the map. If they were not at the sweep that follows a failover, nothing called for another before `--sweep-every`, by default a day.

**The fix.** A sweep that has had to leave a finished WAL is repeated, after a pause that begins at 10 s and doubles. A stopped shard can keep the roots behind for days, and then costs about 13 sweeps on the first day.

**The test** is `a_recovered_wal_goes_soon_though_the_markers_were_behind_at_the_first_sweep`, which failed without the fix.
Its first two forms passed without it: they held up a node's markers, and such a node gives its adoption up. The markers must land, and stay out of sight.
