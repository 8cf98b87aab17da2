# Bug 7: a long gap in a WAL passed for its end

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The database was away, 40 WAL objects in a row were lost, and a listing took 4 s. The recovery committed, reads lacked
95 acknowledged records, and their numbers were given out again. Putting the objects back no longer helped.

**The cause.** Only the last heartbeat told a recovery how far to look, and without the database a writer went any distance beyond that.

**The fix.** A writer starts no slot more than its window and 32 beyond a durable prefix that it has told a *witness*. That is an answered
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

**Open.** The receipts can be lost with their batches, and the database does not flush heartbeats. If it loses the last ones as their writer dies, and a long gap covers all that is within
reach of an older one, only the listing and the audit find it, as before. The shards are served until then, and appends of that time get lost records' numbers.
All that a recovery can read by key is then as if the WAL had ended. Only a listing differs, and a failover that waits for one misses its 10 s wherever listings are slow
(`a_recovery_does_not_wait_for_a_listing_of_the_log`). The test is `no_lost_records_number_is_used_again_before_the_audit`.
No further witness helps against a store that forgets all that it was sent for a while, since it forgets that too. Against one that only loses objects, a report under a fixed key, whose absence
made the recovery wait for the listing, would. It was not built.

**Attempts to break it.** A copy of a live bucket broke it: see [bug 80](bug-80-copied-progress-reports.md). Late and torn reports were only reasoned about:
it takes two keys that are stale or silent to hide what the writer relies on, and then the listing and the audit remain.

**The changed tests** were checked by a reviewer. `DeadLog::of` deletes the reports, which leaves its tests the same evidence as before. The audit's tests assert the same as before
on a longer gap. But no test was left with a gap of 40 and no report, so `a_gap_within_the_writers_reach_is_found_without_a_report_or_a_listing` now has that.

**Attempts to break the latest fix.** With 125 objects lost, no heartbeats or reports, and listings of 2 s, a tester saw the receipts alone stop the shards before any append. All 131 records came back with the objects.
