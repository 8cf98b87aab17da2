# Bug 696: a rolling deploy left too many writers

**Found by** the review of `d26fb34c`.

**How it showed.** On 80 machines, a deploy of a quarter of the nodes every 15 s took 14 writers to 37, and moved 630 shards.

**Cause,** by reading. A leaving writer chose as many new owners as there were owners, and those included the other leaving writers and their successors. A deploy also replaces the coordinator,
and each new one took the owners that it found for the right number.

**Fix.** The coordinator plans all shards of a leaving writer to [one standby](../decisions/any-share-of-the-nodes.md), and writers are counted by where their shards are going.

**Tests.** `a_rolling_deploy_keeps_the_number_of_writers_and_moves_each_shard_twice_at_most` and `each_writer_that_leaves_gives_all_its_shards_to_one_of_the_youngest_standbys`.
