# Bug 14: a checkpoint in a swapped bucket was committed

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The store's address came to lead to another bucket between a checkpoint's look at the claim and its upload. The commit named a run
that the right bucket lacked, and every older stream of its shards answered 500.

**Cause.** `check_during` looked again afterwards only if the requests had taken over 500 ms.

**Fix.** It always looks again, for checkpoints, markers, audits and sweeps. The timer is deleted, and so are two checks within a replay that the
one after it now covers. No other decision about the bucket rested on a duration.

**Test.** `a_checkpoint_is_not_committed_if_the_bucket_is_swapped_during_a_quick_upload`.

**Cost.** One more GET in a row for each of those, so also for a handoff and a failover.

**What is left.** A bucket that is swapped and swapped back between the two looks goes unnoticed.
The README lists that under [bug 26](bug-26-appends-to-a-swapped-bucket.md).

**Attempts to break it.** Its test fails without the second look, and the case that first showed it does no harm. A reading of the fix found nothing more.
