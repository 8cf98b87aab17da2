# Bug 235: a node with a slow clock accepted expired tokens

**The cause.** Tokens were the last use of the machine's clock alone.

**The fix.** An expiry is judged by the later of the machine's time and the cluster's. The library judged `nbf` by the machine's clock too, so that a fast one accepted tokens early and
a slow one refused good ones. `nbf` now goes by the cluster's time.

**The test** is `a_machine_whose_clock_is_slow_judges_tokens_by_the_clusters_time`. Each check of a token reads one more clock, which was not measured.

**An independent check.** On a node whose clock was an hour slow, a tail ended at its token's expiry, and a revocation through that node held on all three.
