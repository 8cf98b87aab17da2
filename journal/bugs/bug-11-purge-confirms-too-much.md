# Bug 11: a purge confirmed records that were still there

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A purge said that all deleted records had left, while those of deleted sources whose forks were deleted too were still in
runs, a WAL was still in log buckets that had been turned off, or a directory's deletions had not been synced.

**Causes.** Deleting a fork only queues, in memory, the dropping of its reference. The map kept no trace of the log buckets of a node that left
without shards, nor did a rebuilt map. `DirectoryStore` only unlinked.

**Fix.**

- In the `checkpoint` stage each owner scans its committed runs for references that keep records, settles each, and waits for another checkpoint.
  Settling goes *down* through soft-deleted forks until it meets one that clients can read. So the source's owner needs no other owner
  to have gone first, and the purge needs no further stage.
- The map keeps a log bucket from when its last member is finished, or from a rebuild, until `LogBucketCleared`.
- A directory syncs each folder that it deletes from, and SQLite's folder is created durably.

**Tests.** `a_purge_removes_a_deleted_source_whose_references_a_crash_has_left_behind`, `a_purge_clears_the_log_buckets_that_no_node_uses_any_more`
and `a_deletion_succeeds_only_once_its_folder_is_synced`. Only a trace of system calls has shown the sync of SQLite's folder.

**Cost.** A purge takes a second checkpoint, a scan of the directories of each shard with a deletion, and two calls for each reference of a
deleted or trimmed source. It waits for the shards of those forks. The map is version 9, and version 8 is still read. A log bucket that the
old version had already forgotten is not found.

**Attempts to break it.** A review found that a sweep could list a directory between another task's unlink and its sync, and confirm the purge. The coordinator
now calls `Store::sync_deletions` first, which syncs every folder of records in a directory and does nothing elsewhere.
`a_purge_completes_only_once_the_deletions_that_it_has_seen_are_durable` failed without that call. No real power loss was tried.
