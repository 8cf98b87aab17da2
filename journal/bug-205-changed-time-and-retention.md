# Bug 205: a retention's trim does not move `changed_ms` (open)

**How it shows.** Found by a tester. `changed_ms` is promised to be the time of the latest write or trim, a retention's included. After a retention has trimmed a stream, it is still that of the last write.
By reading, a stream that has a TTL too gets the time of its last use. No record is affected.

**The cause.** A trim's entry has one time, which counts both as a change and as a use. A retention's trim must not extend a TTL, so it carries the time of the last use.

**What failed.** Giving the trim the present time, for streams without a TTL, makes the test pass. But the change feed finds changed streams by that same field. So after a compaction it
reported the trim, which it promises not to do, and `a_retentions_trim_is_not_reported_after_a_compaction` failed. Every idle stream with a retention would have come back in resumed feeds and exports. That is worse, and was undone.
A fix needs a second time in each head and in the entry, and so new formats of the WAL and the tables. It was not built.

**The test** is `the_time_of_the_last_change_follows_a_retentions_trim`, which is expected to fail.
