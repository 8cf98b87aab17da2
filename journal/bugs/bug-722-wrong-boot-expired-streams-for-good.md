# Bug 722: a boot with a wrong clock expired streams for good

**Found by** reading `0013de42`, which limited the putting off of a fixed expiry to jumps within one boot. A machine that booted with its only clock ahead then deleted every stream whose fixed expiry lay in between.

**The cause.** Nothing can tell that boot from one after a long stop, and after a long stop the stream must be gone and its name free. But nothing requires its records to be destroyed.

**The fix.** A stream whose fixed expiry lies within a stop is kept as it expires, for `--keep-deleted` from the end of the stop. `freshet undelete` brings it back once the clock is right. Until then it expires again at once.

**The cost.** Such streams also stay in the bucket, and in `ls --deleted`, after a stop with a right clock.

**What is left.** The stream answers 404 until an operator acts. A cluster in a bucket trusts its clocks across a stop, and keeps nothing.

**The test** is `a_stream_that_a_boot_with_a_wrong_clock_has_expired_comes_back_once_the_clock_is_right`.
