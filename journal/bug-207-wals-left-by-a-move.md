# Bug 207: a move leaves records in the log buckets

**How it shows.** Found by a tester. A cluster with log buckets is stopped, and moved to another bucket. Its last WAL objects stay in the log buckets, and a purge confirms the erasure of their records.
By reading, a restore in the place of a lost cluster leaves them too.

**The cause.** An adopted copy has [a folder of its own](bug-06-shared-log-folder.md) in the log buckets, and never lists the original's.

**What was done.** `adopt-copy` names those folders, and the steps of a move have them deleted with the old bucket. The test is `an_adoption_names_the_folders_that_have_the_originals_wals`.

**What is left.** Nothing deletes them by itself: `a_purge_after_a_move_to_another_bucket_leaves_no_earlier_wal` is expected to fail.
The copy must not. It sees the same if the original is to be started again, or backed up, and then those WALs are needed.
A node that leaves could delete its own, once it had saved a marker that does not need it. That was not built, and would not cover one that is killed.
