# Bug 25: the loss of a WAL's end went unnoticed for a whole outage

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The database was away for 15 s, the owner died, and its WAL objects of that time were lost. The stream came back with
status 200 and none of the records, and `verify` passed.

**The cause.** The only witness of a WAL's length was the last heartbeat. A rebuild had none at all.

**The fix** is the [rings](../decisions/wal-rings.md). Two objects hold each batch, so one that is lost, forgotten or corrupted loses nothing: `a_failover_loses_no_record_to_any_one_lost_forgotten_or_corrupted_object`, and its twins for a rebuild and a backup.
If both are lost, their keys are missing, and that is reported without any witness. Both expected failures now pass, as `the_loss_of_the_last_object_together_with_all_of_its_witnesses_is_noticed` and `the_loss_of_the_last_objects_is_noticed_while_the_database_answers`.

A store that forgets all of a writer's last writes holds what it would if it had never got them. [A witness outside the store](../decisions/witness-outside-the-store.md) shows that.
`a_store_that_forgets_all_of_a_writers_last_writes_is_noticed` failed without it, and `crates/node/tests/cluster/wal_witnesses.rs` has the tests of peers and of paused writers.

A writer with peers [now waits for a witness](../decisions/named-witnesses.md), which `a_writer_that_wakes_up_acknowledges_nothing_of_which_both_copies_were_forgotten` shows.

**What is left** is a batch whose witnesses forget it too, or whose writer was alone and without its database. One more request to the store would not help, since a pause can follow any last answer.
[The proof](../decisions/witness-outside-the-store.md#what-stays-impossible) runs as the test `two_forgotten_writes_leave_what_no_append_would`.

## Before the rings

The rest of this entry describes mechanisms and tests that the rings have mostly replaced.

**The first fix.** Once a heartbeat or a commit has gone unanswered for 250 ms, the writer saves a [progress report](bug-07-long-gaps.md) every 250 ms
in which its WAL has grown. Recoveries and rebuilds report a WAL that ends before the latest one. Relays are not asked: an append that came
straight to its owner has no relay, so the reports are needed anyway.

**The test** is `the_loss_of_all_that_was_written_during_an_outage_of_the_database_is_noticed`.

**The cost** is that of bug 7.

## WAL receipts

That left the objects that were newer than the last heartbeat or report: 0.1 s as a rule, and half a second as an outage begins. A backup or a rebuild, which
has no heartbeats, missed a lost end of any length.

**The fix.** A batch is acknowledged only once a [receipt](../../docs/formats.md#earlier-wals) in `acks/` says that it has landed. In the main store that PUT runs beside the GETs of
[bug 26](bug-26-appends-to-a-swapped-bucket.md). Any of eight receipts will do for a batch, so a slow one delays nobody, and a recovery needs no listing: it fences the eight keys at the end that it has
found, beside its other fences. Reading them would not do, since a writer that has paused could store its receipt afterwards. A backup and a rebuild list the receipts.

A heartbeat for each batch would have cost no money. But it would have been 5,000 writes a second for a hundred writers, unflushed, and of no use to a backup or a rebuild.

**The tests** are `the_loss_of_an_object_that_was_acknowledged_as_its_writer_died_is_noticed`, `a_backup_and_a_rebuild_stop_at_a_lost_end_before_any_recovery` and
`a_writer_that_wakes_up_does_not_acknowledge_an_object_that_was_lost_meanwhile`. The tests of the other witnesses now delete the receipts, so that they have the same evidence as before.

**The cost.** Up to one small PUT for each WAL object, in each of the WAL's buckets, which nearly doubles a busy writer's bill. `--log-puts-per-s` counts the WAL objects, and so bounds the
receipts too. In log buckets an append takes one more round trip. Each recovery leaves eight empty objects. A batch that lands as its writer is fenced is no longer acknowledged by that writer, so its relay
looks for it in the WAL. [Bug 26](bug-26-appends-to-a-swapped-bucket.md#reading-back) has the measurements of both changes.

**Torn receipts.** A trial found that a receipt which is torn to no bytes passed for a fence, so that its writer joined again: with a fifth of all PUTs torn, 8 times in 50 s against 2.
The writer now tries the other keys that can stand for the batch, with empty batches if need be, and gives up only if all eight are closed. The test is `a_receipt_that_is_torn_to_no_bytes_does_not_end_its_writers_epoch`.

## What is open

An object that is lost together with its receipts, before a heartbeat or a report has told of it: `the_loss_of_the_last_object_together_with_all_of_its_witnesses_is_noticed`.

No fix is possible if the store forgets all of a writer's last requests. Take two histories, both with the database silent. In one, the writer dies before it has got an append. In the
other, it acknowledges that append, as it must without the database, and dies, and the store then forgets whatever it was sent for it. The client was the writer's own, so no other node has heard of it.
Bucket, database and survivors are the same in both. The first must be served within 10 s, and the second must be reported.

That proof does not cover a database that answers. `the_loss_of_the_last_object_and_its_receipt_is_noticed_while_the_database_answers` shows that case, and is expected to fail.
In a prototype, each batch with a receipt called for a heartbeat at once, and was acknowledged when that was answered, or when the database had been silent for 250 ms. That test then passed, as did all others of whole nodes and the simulation's `peak::` tests.
One client's appends, one after another on a paused clock, took 20 ms without it, whatever the database did:

| Each call to the database | Median and longest append | Heartbeats a second, and without it |
|---|---|---|
| 1 ms | 20 and 24 ms | 51 and 10 |
| 50 ms | 150 and 200 ms | 12 and 10 |
| 200 ms | 20 and 273 ms | 2.6 and 2.5 |

In the last row most appends did not wait, and so were not protected.

It was then finished, with at most 250 ms of waiting for each batch. It passed 500 new seeds, the lab's chaos scenarios and 56 tests of real processes. But it fails `a_cluster_at_peak_load_recovers_from_each_kind_of_trouble`:
in seed 6, the p99 was 2 s at 10 s after a slow core, against 422 ms before. That seed passes without it, and the cause was not found. So it is not in use. It would report the loss, and not prevent it.

Nor does it cover a store that loses objects, and never forgets a deletion. There a witness could be an object that is written ahead and *deleted* before the acknowledgement. It was not built:
the loss of one such object would stop sound shards, and a store with versions keeps a deletion as one more write.

**Attempts to break the latest fix.** On real processes, a trial lost the last WAL object just after its acknowledgement and a kill, in the main store and in three log buckets, also at one write a second for each key.
Backups, recoveries and a rebuild stopped at it, and kills and upgrades raised no false report.
The trial found the proof sound only if no other node survives, since a writer could tell a peer before it acknowledges. That has not been tried.
The changed tests were judged as strict as before, but for a drill that kept its receipts, and now deletes them. No test throttles receipts.

The console's test expected a busy writer to cost $650 a month. With receipts that is $1,100, and the test now expects that, within the same $150.

**A later independent check.** The last writes were forgotten with the database up, cut off, down or crashed, in three zones, beside 0.2.0, and just after finalising. All were reported. A sealed witness (472) or a late heartbeat (473) still hid the loss, and both are fixed since.
