# Bug 366: a purge waits for a stale report of damage

**Found by** the review of `72a49042`. A missing run was put back, and a purge still waited for minutes.

**The cause.** Only a compaction of the whole shard clears the report, and those are put off by up to a third of `--reclaim-within`.

**The fix.** Each request for a purge makes that compaction due, and begins the backoff afresh. It costs one rewrite of each damaged shard for each request.
A purge that was requested before the repair still waits for the next look, or for another request.

**The test** is `a_purge_does_not_wait_for_the_next_look_at_damage_that_has_been_repaired`.
The review's script `purge_waits_for_a_stale_report_of_damage.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
