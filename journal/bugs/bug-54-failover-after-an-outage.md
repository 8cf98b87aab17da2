# Bug 54: a failover after an outage of the database took over 10 s

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A writer died as the database came back, and its shards were away for 15 to 24 s.

**The cause.** The recovery replayed the whole WAL since the last commit, although the writer had checkpointed nearly all of it.

**The fix.** A [progress report](bug-07-long-gaps.md) lists the checkpoints that await a commit. A recovery commits those with its own, and reads
the WAL from where they end. It takes only those that follow on from the committed trim point, fit the shards, and whose run objects have
their last byte. The WAL is still kept, so any other is made again. Garbage collection already spared them, as objects above their writer's floor.

At its limit of uncommitted checkpoints, a writer used to stop making them, and up to 1 GiB more was left to replay. It now goes on, but
those checkpoints give back no room in the WAL until they are committed. So appends are refused at the same point as before.

**The tests** are `a_failover_after_an_outage_of_the_database_takes_under_ten_seconds`, which took 20.9 s before, and
`an_uncommitted_checkpoint_that_is_lost_is_made_again_from_the_wal`. `one_node_recovers_every_log_of_an_outage_within_its_memory` allowed 60 s, and
now allows 10.

**The cost.** One GET for each reused object. The new owners get up to 64 small runs for each shard to compact, and more after a longer outage.
A rebuild and a quarantined recovery still replay the whole WAL.

**Attempts to break it.** Two recoveries raced after a resume, so that the slower one scanned the reused tables twice. Nothing came of it, and
`a_resume_that_another_node_has_overtaken_harms_nothing` stays. 400 fresh seeds of the simulation with three log buckets passed. Sweeps, splits, releases and compactions
were only read: the floor spares the objects, a split or a release is committed with its checkpoint, and a recovery reuses nothing from before the trim point.
The reading also showed that a changed byte, or a lost stream object, is committed unseen, as the writer itself would have done. It is reported when it is read.

**The changed test** was checked in a review. Its limit went from 60 s to 10, which is stricter.
