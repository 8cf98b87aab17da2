# Bug 57: no node started while one of three log buckets was down

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** After a clean stop or a rebuild, with one log bucket down, every node waited in its join for ever.

**The cause.** A node could leave a bucket out only with another node's cookie from the map, and the map had none.

**The fix.** After 3 s the node joins with a WAL in the other two buckets. An object must be in both, and both cookies must be found afterwards.
So either bucket is enough for a recovery. A cluster's first node still waits for all three.

**What failed.** The first version recorded a cookie that did not exist, as if the bucket had been emptied. Seed 810398 of the simulation then emptied
another, and shards were stopped although nothing was lost. Creating the cookie later would be unsafe, since the bucket may have been emptied in between.

**The tests** are `a_node_starts_while_a_bucket_is_down_after_a_clean_stop_or_a_rebuild`, `a_wal_in_two_buckets_is_recovered_from_either` and
`a_sealed_writer_with_two_buckets_acknowledges_nothing_though_its_only_fences_are_lost`. The simulation's check of fences asked for a majority of the buckets.
It now asks that no majority is left open, which is the same for one bucket and for three.

**The cost.** Until such a node joins again, its appends need both buckets. Its log says so, and `freshet_working_log_buckets` is 2.

**Attempts to break it.** All nodes joined without one bucket, that one came back, and another went down. Every WAL then stood still, although two buckets
worked, and no node could seal another, since each probes its own two. Now such a node ends its epoch once one of its two has stalled and the third takes a probe.
That costs its clients one failover. The test is `nodes_that_joined_without_a_bucket_use_it_when_another_goes_down`. 400 fresh seeds of the simulation with three log buckets passed.

A trial then tried real processes. Three nodes that had joined without a bucket joined again within 4 s when another fell silent, and lost nothing.
But the trial found that they never did if it answered 503: that passed for throttling, and so for an answer. `freshet_working_log_buckets` counted such a bucket too.
Now a log bucket works only if it has *served* a request. The failure detector still takes a 503 for an answer. The tests are
`nodes_that_joined_without_a_bucket_use_it_when_another_answers_503` and `a_bucket_that_answers_503_does_not_count_as_working`.

The join itself also hung if one of the two buckets failed during it, since reading and writing [`epochs/`](bug-06-shared-log-folder.md) needs both. It now starts over
on the same condition. The tests are `a_node_uses_the_third_bucket_if_one_of_its_two_fails_before_it_joins` and `…_as_it_joins`.

**The changed tests** were checked in a review. The check of fences is the same for one bucket and for three. For two it asks for one fence, which leaves the writer no majority.
The mutation "A recovery hears from a majority of the log buckets" names the quorum's new formula, and still sets that to 1 for the same test. Both are as strict.

**A later attempt by a trial.** Three nodes that had joined on two buckets met seven faults of buckets and four kills. All 48,306 acknowledgements held, and
the longest wait was 3.1 s. While one of the two throttled 70 to 95% of requests, throughput fell to a few percent for 10 to 35 s before the nodes joined again,
and the longest wait was 9.6 s.
