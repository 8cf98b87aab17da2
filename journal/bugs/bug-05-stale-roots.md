# Bug 5: a backup or a rebuild took a shard from an earlier owner's marker

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Both commands exited with 0, and a shard lacked all that its last owner had acknowledged. There were four ways.

| Cause | Fix | Test |
|---|---|---|
| The shard moved while the markers were read. Its new owner's was read before the move, and its old owner's after it. | The markers are read until no node has handed a shard over between two readings. Each marker counts its node's handovers, so a shard that comes and goes shows too. | `a_shard_that_moves_while_the_markers_are_read_has_its_root_at_its_new_owner` |
| The last owner's marker was lost, and an earlier owner's still named the shard, for ever if that node was idle. | A node looks for its successor's marker 0.5 s after a release, and then saves one without the shard. The range then has no root, and both commands fail. `verify` compares each root with the shard's newest run. | `the_loss_of_a_new_owners_marker_is_noticed_although_the_old_owner_is_idle` |
| A torn attempt could land late on top of a whole marker. | Markers are written with `If-None-Match`. A torn one uses up its serial. | `no_attempt_to_save_a_marker_can_land_late_on_top_of_a_whole_one` |
| A directory's listing dropped a marker that was replaced between the reading of its name and of its size. | Markers are listed without their sizes. | `a_listing_has_a_marker_or_the_one_that_replaces_it` |

A quarter of the simulation's storms now take backups throughout, and compare each with the appends that were acknowledged before it.

Waiting for two equal listings was not built: with many writers and a slow store there would never be two.

**The cost.** One more listing for each reading of the roots, and a reading and a marker after each release. Markers are at version 4.

## Receipts

That left a marker that is lost while an older one still names the shard: its predecessor's, for a second after a move and until the next sweep after a
failover, or its own node's, whose deletion is late or whose upload lands again. A review of the fix found the second. Nothing else in the bucket showed the loss.

So each marker with shards is followed by a receipt in `receipts/`, which names its shards and their adoptions. A node acts on the marker only once both
are stored. A backup or rebuild lists the receipts and then reads the roots. For a receipt whose marker it has not met, it demands a later adoption of each
shard. Because the shards are compared, a receipt that lands late raises no false alarm. A second full copy of each marker would have survived the loss, but
doubles every manifest, and every reader of markers would have had to list both.

**The tests** are the last four in `crates/node/tests/cluster/roots.rs`. Three fail if the receipts are not read, and the fourth is for false alarms.

**The cost.** A small PUT for each marker, and one more listing for each sweep, and for each reading of the roots by a backup or rebuild. In an adoption the PUT
runs beside the check of the claim, and adds no round trip.

## Adoptions in the WAL's receipts

That left a marker that is lost together with its receipt. `verify` noticed it, because the database says who wrote last. A backup and a rebuild had no reason to look at that node's WAL,
and its entries do not say under which adoption they were written.

Now each [WAL receipt](bug-25-lost-end-of-a-wal.md#wal-receipts) names the adoptions in its writer's latest marker, in about five bytes each. So nothing is acknowledged without a
statement of its own. A backup or rebuild reads the last receipt of every WAL, and demands roots that are at least that late. The last receipt outlives its batch, so it also shows that
a node's own older marker lacks a trimmed part of the WAL.

**The tests** are `a_backup_notices_the_loss_of_a_marker_together_with_its_receipt`, `the_loss_of_a_marker_and_its_receipt_is_noticed_after_the_wal_has_been_trimmed` and
`a_backup_notices_a_lost_marker_and_receipt_by_the_log_buckets`.

**The cost.** A listing of `acks/`, a GET for each writer and one more reading of the roots, for each backup and rebuild.

## Adoptions in WAL objects and runs

That left the loss of a marker, its receipt and all of its node's WAL receipts. The node's WAL and runs were still there, but looked like what a finished node leaves until the next sweep.

Now the data is its own witness. Each WAL object's header names the adoptions too. Each run object ends with a [label](../../docs/formats.md#runs-and-checkpoints), which names its shards' stream epochs
and how far its writer's WAL had got. A backup or a rebuild reads the last header of every WAL that is ahead of its receipts, and the label of every run that no root names. It demands roots that are at least that late, and WALs that are at least that long.

Markers that name the cluster's members were built first, and dropped. They showed that a writer had no marker, but not that its marker was an old one.

**The tests** are `a_backup_notices_the_loss_of_a_marker_together_with_all_receipts`, `a_nodes_wal_or_runs_show_the_loss_of_its_marker_and_all_receipts`,
`a_wal_or_a_run_shows_a_lost_adoption_though_its_node_has_an_earlier_marker`, `a_run_shows_that_its_nodes_earlier_marker_lacks_a_trimmed_part_of_the_wal`, and for false alarms
`objects_that_land_after_their_nodes_marker_was_swept_stop_no_backup_or_rebuild`.

`a_copy_that_outlasts_compactions_a_split_and_a_failover_has_all_that_was_acknowledged` held up all reads of runs until one of a WAL had come, and so hung on a label's. Its holds now begin with the backup's first cut.

**The cost.** WAL objects are at version 9, and take about five more bytes for each shard. A run object takes about 20 more for each table, and 20 besides.
A backup or rebuild lists `log/`, `acks/` and `runs/`, and makes a GET for each unnamed run and at most one for each sound WAL.

## The replaced database as a witness

A recovery learns from [the last heartbeat](../decisions/witness-outside-the-store.md) that the store has forgotten a WAL's end. `rebuild --replace` overwrote those heartbeats unread, and succeeded without the records.
It now reads them first, if that database has the same life as the bucket, and the bucket is no copy. That costs one query. The tests are `a_rebuild_reports_the_loss_that_the_database_which_it_replaces_can_tell_of`,
and for false alarms `a_rebuild_takes_no_other_clusters_database_for_a_witness`.

## The database as a backup's witness

A backup heard of such a loss only from the gap report that a recovery leaves, and so missed it between the writer's death and that report. Neither it nor a rebuild noticed the loss of all that a last owner had written.

`freshet backup` now reads the database first, if `--sql` or `FRESHET_SQL` names one, or the data is in `freshet-data/`. A backup, `rebuild --replace` and `verify` share what it tells:

| The database has | The bucket must have |
|---|---|
| A heartbeat's durable prefix, or a deferred WAL's | That WAL up to there, if a root needs it |
| A heartbeat with any durable batch | A marker of that node from after its first adoption, or else roots in the present epochs of its shards |
| A run of some stream epoch | A root of that epoch, or of a later one |

The database counts for a backup only if it has the bucket's last claim and its name. Otherwise, or after 15 s without an answer, the backup says so and goes on, since it is needed most when the database has failed.
`rebuild --accept-loss` has the shards of a lost owner skip numbers.

**The tests** are `a_backup_a_rebuild_and_verify_report_what_only_the_database_can_tell_of`, the former expected failure `a_backup_notices_the_loss_of_all_that_a_shards_last_owner_has_written`, and
`a_backup_goes_on_without_a_database_that_is_silent_or_another_clusters`. For false alarms, the backups that must succeed in the tests of whole nodes and in the simulation now have the witness.
On real processes, a backup with `--sql` failed after a kill and two forgotten writes, and one without succeeded. With the database down, it succeeded after 17 s.

**The cost** is four queries and one for every 32 shards, a listing of the markers and one more reading of the roots.

## What is open

A backup or a rebuild that has no database: `a_backup_without_the_database_notices_the_loss_of_all_that_the_last_owner_has_written`. No fix is possible. That test's bucket is a copy from before the last owner began, and so is
the very bucket of a cluster that was killed then. A backup must succeed for that cluster, and sees nothing else.

It is the same if all that is left lies in log buckets that no root names, since the commands learn of log buckets only from markers. Nor do the commands ask peers, whose ports they need not reach.
So a batch that only a peer knows of shows once a recovery has reported it.

## Attempts to break the fixes

**Attempts to break it.** The three original scripts find no harm. A bucket and backups that `070fa5e` had written, so without receipts, were backed up,
rebuilt, pruned and restored with every record.

In a second round, on real processes, a trial began with data of `070fa5e`, and took backups through kills, drains, joins and slow deletions. All 18 with every marker
were whole, and all 16 with a latest marker removed were refused.

**Attempts to break the adoptions in receipts.** With a marker and its receipt lost, after a kill and after a clean stop, with and without log buckets, a trial's 4 backups and 4 rebuilds were all refused. Through drains, joins and full stops, none of 28 backups and 4 rebuilds was refused wrongly.

**Attempts to break the labels.** A trial found a false alarm that they had brought in. A node that replayed a dead node's WAL shard by shard labelled its runs with that WAL's end, as if it were its own.
Backups then failed, and a rebuild asked for `--accept-loss`, on a sound bucket. Only a checkpoint of the node's own WAL now raises the label.
The test is `a_node_that_has_replayed_a_long_deferred_log_is_not_thought_to_have_lost_its_own`.
The simulation met it too. In seed 101000397 at `bff8453b`, a node whose WAL ended at batch 296 had labelled its runs with 336, and the rebuild was refused. With this fix alone added, the label is 288 and the seed passes.

A restored run can have a label with a later epoch than the backup has of a shard. A trial with such a backup gave no false alarm: the run is named until a node adopts the shards, and their epochs then lie beyond all of the original's.

`nothing_is_copied_twice_even_after_a_kill_and_torn_copies_are_replaced` took the reads of labels for copies, and failed whenever its kill left an unnamed run. It now counts the reads of the runs that the backup has, and checks that it gains no other.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
