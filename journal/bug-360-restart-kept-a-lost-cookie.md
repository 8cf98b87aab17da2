# Bug 360: a restart kept an emptied log bucket's lost cookie

**Found by** the review of `72a49042`, with its script `restart_keeps_an_emptied_log_buckets_lost_cookie.py`.

**How it showed.** An emptied log bucket was 0.3 s slow during the restart that should take it up again. It stayed out, and the next bucket's outage stopped all appends.

**The cause.** A joining node waited 200 ms for the last new cookie, and then took the map's, which was the lost one.

**The fix.** A process's first epoch waits 3 s. Its later epochs still wait 200 ms, since appends may be waiting for them. So a start takes 2.8 s longer while a log bucket is down.

**What is left,** as an independent reading of the fix pointed out: a bucket that is down or over 3 s slow during the restart still stays out, and the status goes on asking for a restart.
To leave out every bucket that is down would make each node that starts in a zone's outage rejoin later. To ask the members' heartbeats misses a lone node. A node that drains and rejoins by itself when a *reused* cookie turns out lost would do, and is untried.

**The tests** are `a_restart_takes_up_an_emptied_bucket_though_that_is_slow`, and `a_restart_takes_up_an_emptied_bucket_though_that_takes_seconds_to_answer`, which is expected to fail. They were not run without the fix. The script gave `harm: 0` in one run.

**An independent trial** of the first fix. The script gives 0. If the emptied bucket is down during the restart, nodes still take its lost cookie, and the next bucket's outage stopped all appends.
