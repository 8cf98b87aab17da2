# Bug 529: a backup or a rebuild fails before a copy's first start

**Found by** an independent test of the operator's tools.

**How it showed.** With log buckets, `backup` and `rebuild` fail between `adopt-copy` and the first node's start, and the rebuild locks the adopted database out.

**Cause.** The commands take the copy's log buckets for emptied ones. It showed in two of two runs, and no record was lost. Release 0.2.0 has the bug too.

A stopped node's last marker still names its WAL in the log buckets. Only that WAL, or the database, shows that nothing follows the marker's manifests.

**The fix** has two parts.

- `adopt-copy` has the database. For each node whose shards are released, and whose marker has their last runs, it [writes a later marker](../../crates/storage/src/markers/unused_wals.rs) without log buckets. No format changes.
- A rebuild checks the bucket's name and the log buckets' cookies before it claims the bucket.

| Option | Why not |
|---|---|
| Read the original's folder in the log buckets | The original may have started again and swept it, or the buckets may be gone. |
| Take a folder without a cookie for unused | That is just how an emptied one looks. |
| Ask the database in each command | A rebuild has none. |

**What is left.** If the original was running, or was killed between its last commit and its marker, the copy does lack a WAL that its markers need. The commands then fail until the first start, and change nothing.

**The tests** are `a_copy_can_be_backed_up_and_rebuilt_before_its_first_start` and `a_rebuild_that_finds_no_wals_in_the_log_buckets_locks_no_database_out`.
