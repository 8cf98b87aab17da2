# Bug 423: a feed that resumes in its first pass misses a deletion without a warning

**Found by** an independent test of the clients. A follower handled a stream, died before its next position, and returned after `--feed-retention`. Its mirror kept that stream, which had been erased.

**The cause.** A position at the start claimed that its reader knew no stream, and so needed no deletion. Only groups corrected that.

**The fix** moves the groups' correction into `Feed::open`. It costs a feed from the start one more poll of each owner, so such a feed now opens only once every shard is served.

**The test** is `a_feed_that_resumes_from_before_its_first_change_is_warned_of_forgotten_deletions`.
The finder's script gives 0.

**An independent trial** of the first fix. Read only.

**A later independent check.** The finder's script: the follower was warned of forgotten deletions.
