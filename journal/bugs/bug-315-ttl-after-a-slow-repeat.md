# Bug 315: a TTL ends early after a slow repeat and a crash

**Found by** the review of `72a49042`. The store delayed the answer to a repeated append by 6 s, and the owner died as it answered. The stream expired seconds early.

**The cause.** A repeat logs only a touch, with the time of its decision. A replay renewed only writes and changes of settings.

**The fix.** `renew_replayed` matches every kind of change, and renews touches too. [Bug 311's rule](bug-311-ttl-ends-in-an-outage.md) does not cover this, since the TTL ends long after the outage.

**The cost.** A read's touch looks the same, so a stream that was read just before a crash also counts from 10 s after the replay.

**The test** is `a_ttl_counts_from_the_late_answer_to_a_repeat_though_its_owner_dies_at_once`.
The review's script `ttl_ends_early_after_a_slow_repeat_and_a_crash.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
