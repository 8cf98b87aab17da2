# Bug 15: a standby acknowledged into log buckets that had been emptied

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** Long after its log bucket was emptied, a standby took shards, acknowledged for a second, and had them stopped. The
`resume` then dropped those appends, although their objects were there.

**The cause.** An idle node never looked for its cookies. And a recovery left out a bucket as soon as it found that bucket's cookie missing.

**The fix.** An adoption first looks for the cookies. If too few are left, the node releases the shards unopened, hands off any others,
and joins again with new cookies. It must not simply end its epoch, since the recovery would stop its shards.

Until the fix of [bug 26](bug-26-appends-to-a-swapped-bucket.md), a *writer* could still acknowledge into an emptied bucket for a second. So a recovery now reads and fences emptied buckets too. What they
lack proves nothing, but what they have is kept.

**The tests** are `a_standby_whose_buckets_were_emptied_joins_again_before_it_takes_shards` and
`a_resume_keeps_all_that_is_left_in_a_bucket_without_its_cookie`.

**The cost.** With log buckets, an adoption takes one more round trip to them.

**Attempts to break it.** The code was read, and 400 fresh seeds of the simulation with three log buckets passed. Nothing was found.
