# Bug 64: purges hung, and a WAL stayed in a log bucket

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** No purge completed after a late PUT in the last checkpoint of a drained node, or once retired log buckets had been deleted.
A WAL that was deleted while one log bucket was down stayed there until the daily sweep.

**Causes.** A commit records the floor while its own lease is held, so the last commit's objects were never settled. Every sweep had to list
the buckets of the last 256 recovered WALs. An owner gives the third bucket 10 s for a deletion, and then forgets the keys.

**Fix.** An owner commits a floor that has moved in a purge's last stage, and whenever it has made no commit for a tick of the sweep schedule.
A listing that is answered with 404 and `NoSuchBucket` or `ContainerNotFound` counts as empty, and a bucket that
[has been cleared](bug-11-purge-confirms-too-much.md) no longer has to answer. The coordinator sweeps the log buckets four times in `--reclaim-within`,
and at least every 10 minutes. Unlike a queue of deletions to retry, that needs no memory during an outage, and also finds late PUTs.

**Tests.** `a_purge_removes_an_upload_that_landed_late_in_a_nodes_last_checkpoint`, `a_retired_log_bucket_that_is_deleted_or_has_been_cleared_holds_up_no_purge`
and `a_wal_leaves_a_log_bucket_that_was_down_within_the_time_for_reclaiming`.

**Cost.** One commit and one marker when an owner falls idle, and a few listings every 10 minutes in a cluster with log buckets.

**Attempts to break it.** The three original scripts found no harm, and a review found no other way to hang a purge. No new test was written.
