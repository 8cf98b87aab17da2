# Bug 337: behind a silent token function, Python's calls outlast their patience

**Found by** the review of `72a49042`.

**How it showed.** Six threads with a patience of 5 s failed one by one, 15 s apart.

**The cause.** Only a renewal that succeeded was shared. After a failure, each waiter called the function itself.

**The fix.** The waiters share the failure too, as TypeScript's do.

**Its cost.** None. A call can still wait 15 s for the function, as it can for a node.

**The test** is `test_calls_that_wait_for_a_token_together_share_its_failure`.
The review's script `python_calls_outlast_their_patience_behind_a_silent_token_function.py` has all six calls fail after 15 s. It still counted one harm, since two threads printed their times as "1515". A copy that writes each time and its separator in one call shows none.

**An independent trial** of the first fix. All calls fail after 15 s. The script counts one harm only because two threads print "1515".
