# Bug 356: a denial counted as a loss

**Found by** the review of `72a49042`, with its script `one_node_that_is_denied_the_wal_stops_sound_shards.py`.

**How it showed.** One survivor got 403 for a dead node's WAL. The shards stopped as damaged, though the other survivor could read it, and the advised `cluster resume` destroyed the sound records.
`accept-loss` did the same to runs that their owner was denied.

**The cause.** A denied key counted as unusable, like one with damaged bytes.

**The fix.** Readers of a WAL, of its reports and of its end's copy retry a denial like any failure. So the hedge of a slow recovery and the release of a hung adoption pass the work to another node, and the sealer's case for denials is deleted.
A salvage fails at a denied object, with nothing lost. To give up an archived object, an operator deletes it.

**The cost.** Such shards answer 503 instead of 500. If every node is denied a WAL's last object, the failover waits, as it did for one that answers 500. The skip of numbers after a resume waits for a denied run.

**What was left.** A backup's or a rebuild's search for runs that no marker names (`UnnamedRuns::read`) passed over a denied one, though that may be the only sign of a lost marker. Both now fail, and name the object.
To retry for ever was weighed. But the read has been denied eight times by then, with a sound object answering in between, so an error is quicker and says more. A rebuild with `--accept-loss` goes on, and skips numbers in every shard.
The test is `no_backup_or_rebuild_passes_over_a_denied_run_that_no_marker_names`.

**The tests** are `a_node_that_is_denied_a_log_leaves_its_recovery_and_its_shards_to_another`, `an_object_that_the_store_refuses_to_give_is_given_up_only_once_it_is_deleted` and
`a_salvage_gives_up_an_unreadable_object_only_once_it_is_deleted_and_nothing_else`. They were not run without the fix. The script gave `harm: 0` in one run.

**An independent trial** of the first fix. The script gives 0. But one denied WAL object now hangs a backup and verify, and a denied last object blocks the failover until it is deleted (444).
