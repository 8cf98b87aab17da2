# Bug 7: a long gap in a WAL passed for its end

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The database was away, 40 WAL objects in a row were lost, and a listing took 4 s. The recovery committed, reads lacked
95 acknowledged records, and their numbers were given out again. Putting the objects back no longer helped.

**The cause.** Only the last heartbeat told a recovery how far to look, and without the database a writer went any distance beyond that.

**The fix** is the [rings](../decisions/wal-rings.md). Every key exists before its object, so lost objects leave missing keys, and two of those in the final window stop the shards. That needs no heartbeat, report or listing:
`missing_keys_alone_show_any_loss_before_the_shards_are_served`. The expected failure, `no_lost_records_number_is_used_again_though_the_store_has_gone_back_to_earlier_reports`, now passes.

**What is left.** A ring has a second kind of loss. A write that the store *forgets* leaves a blank or an earlier lap, which looks like the WAL's end. A sealer reads 32 slots past its window, so it finds a run of up to 63 such slots, if the
object after them answers within a second. A longer run that no heartbeat or report tells of is found by the audit, after the shards have been served. Receipts showed that case at once, unless they were forgotten too.
[A listing beside the seal](../decisions/listing-a-sealed-ring.md) now finds that run before the shards are served, unless the listing is slow too.

## Before the rings

The rest of this entry describes mechanisms and tests that the rings have mostly replaced.

**The first fix.** A writer starts no slot more than its window and 32 beyond a durable prefix that it has told a *witness*. That is an answered
heartbeat, or else a progress report in `progress/`. A recovery reads both, and then every slot within that reach. It reads the witnesses
again after its fences, because a writer that is still running may have gone on beyond a gap.

Reports take turns in four keys, so that they are found without a listing, and no key gets more than one write a second as a rule. An upload
can be torn or land late, so the writer relies only on what two reports say, and a recovery can do without one key.

**The tests** are `a_long_gap_stops_the_shards_before_they_are_served_however_slow_listings_are` and
`a_writer_goes_no_further_than_a_recovery_would_look`. The audit's two tests now delete the reports and lose 70 objects, since a gap of 40 no longer
gets as far as the audit.

**The cost.** A failover makes two more round trips to the store, with 8 GETs, and reads 32 more slots. While the database is silent, a writer
makes four more PUTs a second, and its appends need the main store even if its WAL is in log buckets.

**Receipts.** Since [bug 25](bug-25-lost-end-of-a-wal.md#wal-receipts), the first lost batch has a receipt, so a gap of any length shows without a heartbeat, a report or a listing. So does
a log bucket that loses its end while another is down. The tests are `receipts_alone_show_any_loss_before_the_shards_are_served` and
`a_bucket_that_loses_its_end_while_another_is_down_stops_the_shards_until_that_is_back`.

**Reports that must exist.** That left a gap whose receipts are lost with it, if the reports are lost too, or if the database loses its last heartbeats, which it does not flush.
A node now fills its four keys with empty reports as it joins. A recovery that finds fewer than three sound ones waits for its listing, however long that takes. And a writer saves a report
every 32 batches, at most four a second, even while its heartbeats are answered.

The tests are `no_lost_records_number_is_used_again_before_the_audit` and `a_long_gap_shows_without_a_listing_though_the_database_has_lost_its_last_heartbeats`.
The cost is four PUTs for each join, and one for every 32 WAL objects. The recovery of an earlier release's node, or of one in an adopted copy, waits for a listing.

The audit's tests, a drill and the test of the receipts alone deleted the reports. They now put the empty ones back, which leaves them the same evidence as before. Tests that waited for `progress/` to be empty, or not to be,
now look at the one node's reports.

**Open.** A store that goes back to earlier reports, and loses a long run of objects with their receipts: `no_lost_records_number_is_used_again_though_the_store_has_gone_back_to_earlier_reports`. The shards are served until the audit.
Take two histories, with the database silent and listings that take over 10 s. In one, the WAL ends at some batch. In the other it goes on, and the store forgets every write from there on, but for some objects that may be any distance ahead.
No key that a recovery can know differs, and no peer survives. The first must be served within 10 s, and the second must not give numbers out again. So no fix is possible.

The proof does not cover reports that are merely late while the database loses its last heartbeats. A writer whose heartbeats are answered does not wait for its reports, since one PUT that hangs would then hold up all of its appends.
Waiting for [a heartbeat for each batch](bug-25-lost-end-of-a-wal.md#what-is-open) would help in neither case, since the database is silent in one and loses it in the other.

**Attempts to break it.** A copy of a live bucket broke it: see [bug 80](bug-80-copied-progress-reports.md). Late and torn reports were only reasoned about:
it takes two keys that are stale or silent to hide what the writer relies on, and then the listing and the audit remain.

**The changed tests** were checked in a review. `DeadLog::of` deletes the reports, which leaves its tests the same evidence as before. The audit's tests assert the same as before
on a longer gap. But no test was left with a gap of 40 and no report, so `a_gap_within_the_writers_reach_is_found_without_a_report_or_a_listing` now has that.

**Attempts to break the receipts.** With 125 objects lost, no heartbeats or reports, and listings of 2 s, a trial saw the receipts alone stop the shards before any append. All 131 records came back with the objects.

**A review of the changed tests.** It judged each as strict as before, but saw that `a_sweep_waits_for_an_audit_that_is_slow` no longer reached an audit: its recovery now waited for the held listing.
It has the empty reports back, as the review proposed, and checks that the recovery has ended.
