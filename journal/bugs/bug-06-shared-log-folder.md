# Bug 6: two lives of a cluster shared a folder in the log buckets

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A second restore into one place recovered the first one's WAL and lost its own records. A drill under production's name swept
production's live WAL. A rebuild under another name called a sound WAL lost, and advised `--accept-loss`.

**The cause.** The folder was named after the seed and the bucket's name, and restores and copies use the same node epochs again.

**The fix.** A cluster has a random `ClusterLife`, which goes into the folder's name. Creation, `restore` and `adopt-copy` draw a new one. It is in the
pairing and in every marker, with the bucket's name, so a rebuild keeps it. Under another name a rebuild begins a new life, and if the WALs
are in log buckets it first asks for `--store-name`. `restore` also refuses a bucket that has only `log/`.

The nonce of the first claim was not used. A copy has the original's, and existing clusters would have lost their folder. They have no life, and keep it.

**The tests** are in `crates/node/tests/cluster/lives.rs`.

**The cost.** The pairing is at version 2, and markers at 4. The folder of a discarded cluster stays in the log buckets until an operator deletes it.

**Attempts to break it.** The four original scripts find no harm. But a review put a stopped cluster's database and main bucket back from a copy, without
`adopt-copy`. That keeps the life, and gives out node epochs again. The next node recovered the discarded history's WAL as its own, and a new append was
acknowledged as a duplicate of one in it, and lost.

Each node epoch now leaves an empty object in `epochs/` of its log buckets, and a node refuses to join if one is later than the database's log. The test is
`files_that_are_put_back_do_not_meet_the_wal_of_the_history_that_they_left`, which failed before. It costs a listing and a PUT in each log bucket for each join.
A copy that runs beside its original, where neither has had a join since, still must not reach the original's log buckets.

In a second round, on real processes, a trial put back a database and a bucket of `070fa5e`. They were refused twice, and worked once the log buckets were emptied.
