# Bug 691: a cut-off standby inherited every shard

**Found by** the review of `d26fb34c`. The older of two standbys was cut from its peers, and the only writer then died. The cut one got every shard, and the sound one was unready until the cut was mended.

**The cause.** `partition_blame` judged each reading of the heartbeats afresh, by pairs of living nodes. The writer's death took away one of the two pairs that had blamed the standby, and the tie went against the younger.

**The fix.** A node that has been blamed says so in its heartbeats, until it reaches all of its peers or the heartbeats put the blame on the other side. Of two standbys, the one that says so gives way.
Against an owner the earlier rules hold, so a blame that was wrong at first cannot shield an owner that has lost the majority. A node that misses no living peer is fit, so the last one left still takes the shards.

The node says so by naming itself in `doubted`. A new field would have had to wait for the cluster's version 4. A node of 0.4.0 counts the entry as two more pairs against that node, and so comes to the same verdict.

**A first attempt** put this rule after the one for a node that has lost every owner. It failed for one seed in ten: a writer that falls silent is doubted while its heartbeat is still recent, so the sound standby seemed to have lost it, and took the blame.

**What is left.** A writer that dies before the cut has been blamed on anybody leaves a true tie.

**The tests** are `a_standby_that_is_cut_from_its_peers_does_not_inherit_the_only_writers_shards`, which failed before, and `a_standby_that_has_been_blamed_stays_so_against_a_standby_but_takes_no_owners_blame`.
