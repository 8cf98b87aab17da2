# Bug 623: a `resume` that lost nothing ended every undo

**Found by** the review of `d26fb34c`. A WAL's objects were put back before `cluster resume`. No record was lost, but no deletion in any shard could be undone. A salvage that lost nothing did the same.

**The cause.** Each kept stream had the position of the cluster's last `Resume` or `Salvaged`, and any later one ended it.

**The fix.** Under [the rule](../decisions/what-is-kept.md), the runs that make up for a loss release the streams that it may have touched. A salvage also does so if a later row of the name survives without the list, since the lost row may have held an erasure.

**The test** is `resuming_a_wal_that_is_whole_again_ends_no_undo`, beside `a_lost_end_of_a_wal_ends_the_undo_in_its_own_shards_and_no_others` and `a_salvage_releases_a_kept_stream_whose_erasure_may_be_lost`.
