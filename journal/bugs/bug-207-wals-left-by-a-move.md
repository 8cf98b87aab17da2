# Bug 207: a move leaves records in the log buckets

**How it shows.** Found by a trial. A cluster with log buckets is stopped, and moved to another bucket. Its last WAL objects stay in the log buckets, and a purge confirms the erasure of their records.
By reading, a restore in the place of a lost cluster leaves them too.

**The cause.** An adopted copy has [a folder of its own](bug-06-shared-log-folder.md) in the log buckets, and never lists the original's.

**What was done.** `adopt-copy` names those folders, and the steps of a move have them deleted with the old bucket. The test is `an_adoption_names_the_folders_that_have_the_originals_wals`.

**The fix for a move.** `adopt-copy` also notes each folder under `old-logs/`, and no purge is confirmed while a noted folder has a WAL object or cannot be listed. An operator deletes the folders if the original is given up, and the notes if it goes on.
It costs each purge one listing, and one more for each note. The test is `a_purge_after_a_move_waits_until_the_originals_wals_are_deleted_or_disowned`.

**The fix for a restore.** Each backup keeps such notes in its place: of the cluster's own folders, and of those that the cluster has noted. A restore copies them into the new bucket, and names them.
If it can read the original's bucket, it takes the folders from there. The rebuild of a bucket under another name notes them too. No format changes.
`adopt-copy` now writes its notes before it records its claim, since it cannot be run again afterwards.

The tests are `no_purge_after_a_restore_is_confirmed_beside_the_lost_clusters_wals`, which was expected to fail, and `no_purge_after_the_rebuild_of_a_copy_is_confirmed_beside_the_originals_wals`.
It costs a backup two listings. A drill's cluster confirms no purge until its operator has deleted `old-logs/`.

Nothing names the folders of a cluster that 0.2.0 has moved or restored, or that was lost before its first backup by this release. The changelog has their operators delete those by hand.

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
