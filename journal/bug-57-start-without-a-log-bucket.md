# Bug 57: no node started while one of three log buckets was down

**How it showed.** After a clean stop or a rebuild, with one log bucket down, every node waited in its join for ever.

**The cause.** A node could leave a bucket out only with another node's cookie from the map, and the map had none.

**The fix.** After 3 s the node joins with a WAL in the other two buckets. An object must be in both, and both cookies must be found afterwards.
So either bucket is enough for a recovery. A cluster's first node still waits for all three.

**What failed.** The first version recorded a cookie that did not exist, as if the bucket had been emptied. Seed 810398 of the simulation then emptied
another, and shards were stopped although nothing was lost. Creating the cookie later would be unsafe, since the bucket may have been emptied in between.

**The tests** are `a_node_starts_while_a_bucket_is_down_after_a_clean_stop_or_a_rebuild`, `a_wal_in_two_buckets_is_recovered_from_either` and
`a_sealed_writer_with_two_buckets_acknowledges_nothing_though_its_only_fences_are_lost`. The simulation's check of fences asked for a majority of the buckets.
It now asks that no majority is left open, which is the same for one bucket and for three.

**The cost.** Until such a node is restarted, its appends need both buckets. Its log says so, and `freshet_working_log_buckets` is 2.
