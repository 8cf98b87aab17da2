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

**What is open.** The loss of a marker, its receipt and all of its node's WAL receipts: `a_backup_notices_the_loss_of_a_marker_together_with_all_receipts`. If the node's WAL and runs are lost too,
the bucket is exactly as it was before the adoption, and a backup, which must do without the database, cannot tell. If they are left, it could in principle. But they look like what a finished node
leaves until the next sweep, which must stop no backup. Log buckets that no root names are not searched.

**Attempts to break it.** The three original scripts find no harm. A bucket and backups that `070fa5e` had written, so without receipts, were backed up,
rebuilt, pruned and restored with every record.

In a second round, on real processes, a tester began with data of `070fa5e`, and took backups through kills, drains, joins and slow deletions. All 18 with every marker
were whole, and all 16 with a latest marker removed were refused.

**Attempts to break the latest fix.** With a marker and its receipt lost, after a kill and after a clean stop, with and without log buckets, a tester's 4 backups and 4 rebuilds were all refused. Through drains, joins and full stops, none of 28 backups and 4 rebuilds was refused wrongly.
