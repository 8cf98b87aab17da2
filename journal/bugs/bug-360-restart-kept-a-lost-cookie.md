# Bug 360: a restart kept an emptied log bucket's lost cookie

**Found by** the review of `72a49042`, with its script `restart_keeps_an_emptied_log_buckets_lost_cookie.py`.

**How it showed.** An emptied log bucket was 0.3 s slow during the restart that should take it up again. It stayed out, and the next bucket's outage stopped all appends.

**The cause.** A joining node waited 200 ms for the last new cookie, and then took the map's, which was the lost one.

**The first fix.** A process's first epoch waits 3 s. Its later epochs still wait 200 ms, since appends may be waiting for them. So a start takes 2.8 s longer while a log bucket is down.
An independent trial showed that this was not enough: if the emptied bucket was down during the restart, nodes still took its lost cookie, and kept it.

**The second fix.** A node that has borrowed a cookie from the map looks for it as soon as the bucket answers. If it is lost, the node makes a new one, and joins again once all buckets and the database answer.
A process prefers its own cookies to the map's, so that happens only once, however slow the bucket is.

**Its cost** is one failover for each such node, and all of them may take it at about the same time. A bucket that comes back whole costs one GET.

**What is left.** If a second bucket fails in the seconds before the node has joined again, its appends stop until that bucket is back. No recovery can know that the emptied bucket never counted.
The writer does know, and could tell the map in a new command. That is untried.

**What was rejected.** To leave out every bucket that is down closes that gap too. But every node that starts during a zone's outage would then need a failover, and the database, at any later outage of another bucket, though nothing was emptied.
To ask the members' heartbeats misses a lone or idle node.

**The tests** are `a_restart_takes_up_an_emptied_bucket_though_that_is_slow` and `nodes_that_started_while_a_bucket_was_down_join_again_only_if_it_comes_back_empty`.
`a_restart_takes_up_an_emptied_bucket_though_that_takes_seconds_to_answer` takes the second bucket down at once, and is still expected to fail.
Neither of the first two was run without its fix. The script gave `harm: 0` in one run after each fix, but it does not reach the second.
