# Bug 13: a failover trusted fences in a store that had begun to overwrite

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The store began to ignore `If-None-Match`, and the owner was cut from the database and its peer within the next 10 s.
The peer fenced its WAL and took its stream. The old owner overwrote the fences, and both gave out the same numbers.

**Cause.** Only a node that was writing tested conditional writes, every 10 s.

**Fix.** `BucketCheck::check_fencing` tests the WAL's buckets before a replay, so that no fence overwrites a batch, and again afterwards.
A node that finds them overwriting stops, and the shards stay with their owner. The deferred replay of a quarantined WAL does the same.

**Test.** `no_shard_changes_hands_on_fences_that_a_store_without_conditions_has_taken`.

**Cost.** Two more PUTs in a row for each failover. The second runs beside the check of bug 14.

**What is left.** A store that begins to overwrite only after a failover can still be fooled by an old owner that wakes up cut from the database and its
peers, until that node's next test.

**Attempts to break it.** Its test fails without the two tests of conditions, and the case that first showed it does no harm. A reading of the fix found nothing more.
