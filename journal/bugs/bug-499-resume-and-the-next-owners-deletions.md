# Bug 499: a resume undid an erasure, or left a name unusable

**Found by** an independent test of the operator's tools.

**How it showed.** A node died, its successor died before its first checkpoint, and the first WAL lost a batch. After the resume, a stream was back under a prefix that the successor had erased. And a source that it had deleted kept its name for good.

**Cause.** The erasure had found the stream deleted already, by a change that was then lost. The source's fork was lost with its reference, and only the dropping of a reference frees a name.

**Fix.** An erasure lists no shard whose replay is uncommitted. A deleted source's bridge gets a reference to no fork, which the usual check drops once the real forks have theirs again. To free the name at once would destroy what those inherit.

**Cost.** After a failover, erasures by prefix get 503 until the first checkpoint. An erasure whose own deletions are in the lost batches is part of the accepted loss, and the manual says to repeat it.

**Test.** `no_erasure_counts_on_a_deletion_that_only_an_earlier_owners_wal_has` and `a_deleted_sources_name_is_freed_though_its_fork_was_lost_with_a_wal`.
