# Bug 722: a boot with a wrong clock expired streams for good

**Found by** reading `0013de42`, which limited the putting off of a fixed expiry to jumps within one boot. A machine that booted with its only clock ahead then deleted every stream whose fixed expiry lay in between.

**The cause.** Nothing can tell that boot from one after a long stop, and after a long stop the stream must be gone and its name free. But nothing requires its records to be destroyed.

**The fix.** A stream whose fixed expiry lies within a stop is kept as it expires, for `--keep-deleted` from the end of the stop. `freshet undelete` brings it back once the clock is right. Until then it expires again at once.

A cluster in a bucket trusts its three clocks across a stop, and lists no stops. But its shards have the stop as an outage. So a stream is also kept if its fixed expiry lies in an outage of ten minutes or more. The shard remembers an outage for as long again as it has lasted.

**The cost.** Such streams also stay in the bucket, and in `ls --deleted`, after a stop with a right clock.

**What is left.** The stream answers 404 until an operator acts.

**The tests** are `a_stream_that_a_boot_with_a_wrong_clock_has_expired_comes_back_once_the_clock_is_right` and `a_stream_that_three_wrong_clocks_have_expired_in_a_bucket_comes_back_once_they_are_right`.
