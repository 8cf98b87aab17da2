# Bug 308: a key that did not answer counted as absent

**Found by** the review of `72a49042`, with its script `failing_reads_of_one_object_hide_forgotten_writes.py`.

**How it showed.** The store forgot a dead writer's last writes but one, and that one's reads failed for some seconds. A short stream was served with 200, its numbers were used again, and nothing ever reported it.

**The cause.** A survey gave up on its last key after 3 s, and a seal on its whole survey after 10 s. The audit shared the first timeout.

**The fix.** Both timeouts are gone. Three more places had the mistake:

| Place | Now |
|---|---|
| A key that was read ahead counted as read, though it had not answered. | The listing's newest objects are surveyed from the final window on. |
| One progress report was left out after 200 ms. | It is waited for, unless a listing lacks it. |
| A denied read counted as no object. | [It counts as no answer](bug-356-denial-taken-for-loss.md). |

An audit can now wait for ever, so each runs by itself. Two timers stay, for a slow listing and for the third log bucket: that is [bug 7](bug-07-silence-of-a-listing-or-a-bucket.md).

**The cost.** A healthy failover makes no more requests. A key that fails for good holds up its WAL's audit and sweep, and so purges, and any backup or rebuild that needs that WAL, until it is deleted. A progress report that exists and fails holds up its node's failover.

**The tests** are `the_only_object_beyond_a_gap_is_waited_for_though_its_reads_fail`, which again allows no short read, `an_audit_waits_for_an_object_that_it_cannot_read_and_holds_up_no_other_audit` and
`a_progress_report_that_cannot_be_read_is_waited_for_only_if_it_exists`. The first failed while only the two timeouts were gone. The others were not run without the fix. The script gave `harm: 0` in one run.

**An independent trial** of the first fix. The script gives 0. One older WAL object that failed its reads, or a log bucket that denied every object, did not delay a failover.
