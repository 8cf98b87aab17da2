# Bug 57: no node started while one of three log buckets was down

**How it showed.** After a clean stop or a rebuild, with one log bucket down, every node waited in its join for ever.

**The cause.** A node could leave a bucket out only with another node's cookie from the map, and the map had none.

**The fix.** After 3 s the node records a cookie that does not exist, so that the bucket never counts towards a majority of its WAL. Creating
the cookie later would be unsafe: the bucket may have been emptied in between. A cluster's first node still waits for all three.

**The test** is `a_node_starts_while_a_bucket_is_down_after_a_clean_stop_or_a_rebuild`.

**The cost.** Such a node needs both other buckets until it is restarted, as after a bucket has been emptied. Its log and `freshet cluster status` say so.
