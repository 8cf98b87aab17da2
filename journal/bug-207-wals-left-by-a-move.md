# Bug 207: a move leaves records in the log buckets

**How it shows.** Found by a trial. A cluster with log buckets is stopped, and moved to another bucket. Its last WAL objects stay in the log buckets, and a purge confirms the erasure of their records.
By reading, a restore in the place of a lost cluster leaves them too.

**The cause.** An adopted copy has [a folder of its own](bug-06-shared-log-folder.md) in the log buckets, and never lists the original's.

**What was done.** `adopt-copy` names those folders, and the steps of a move have them deleted with the old bucket. The test is `an_adoption_names_the_folders_that_have_the_originals_wals`.

**The fix for a move.** `adopt-copy` also notes each folder under `old-logs/`, and no purge is confirmed while a noted folder has a WAL object or cannot be listed. An operator deletes the folders if the original is given up, and the notes if it goes on.
It costs each purge one listing, and one more for each note. The test is `a_purge_after_a_move_waits_until_the_originals_wals_are_deleted_or_disowned`.

**What is left.** A whole restore writes no such notes, since a backup does not name its cluster's log buckets. `no_purge_after_a_restore_is_confirmed_beside_the_lost_clusters_wals` is expected to fail.
Nor does a cluster have any that was moved by an earlier release.

**Nothing deletes the folders by itself.** The copy must not. It sees the same if the original is to be started again, or backed up, and then those WALs are needed.
Nor does `--same-address` tell a move from a copy, since it is also for a copy on another machine whose original is running.

**What failed.** A node made one more round of garbage collection at the end of its drain, which deletes only what its own marker no longer needs. That was tried on a paused clock, with three log buckets, and dropped.

| Before the stop | WAL objects with records that were left, in all three | With that round |
|---|---|---|
| One node | 6 | 6 |
| Three nodes, stopped together | 18 | 12 to 18 |
| One node, soon after another was killed | 6 | 6 |

The last nodes have nobody to release their shards to. They recover their own epochs instead, and no marker has the runs of a recovery, so a backup or a rebuild still needs those WALs.
To remove them, a leaving node would have to close its shards, checkpoint, and sweep the WALs of all finished epochs. That changes every stop, and still covers neither a node that is killed nor a restore.
