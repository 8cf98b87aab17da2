# Bug 395: a move left the last records in the old log buckets

**How it showed.** An independent test of the operator's tools found it. A cluster with log buckets was moved after a stop that had not finished. `adopt-copy` succeeded, and said to delete the folders with the only copy of the last records.

**The cause.** The check of the copied WALs passed over those in log buckets, which no copy has.

**The fix.** Without `--of-running-cluster`, the command refuses while any shard needs such a WAL, its owner's or a deferred one.

**The cost.** A drill on a running cluster with log buckets needs that flag, as one without them does.

**The test** is `a_bucket_moves_only_once_no_record_is_left_in_the_log_buckets_alone`. The finder's script finds no harm.

**An independent trial** of the first fix. The script finds no harm. Three nodes of 0.2.0 with log buckets were stopped at once, and their move was accepted and lost nothing.
