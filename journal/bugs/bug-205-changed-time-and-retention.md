# Bug 205: `changed_ms` missed a retention's trim, or showed a read's time

**How it showed.** `changed_ms` was promised to be the time of the latest write or trim, a retention's included. After a retention had trimmed a stream, it was still that of the last write.
If the stream had a TTL too, it became the time of the last *read*. No record was affected.

**The cause.** A trim's entry has one time, which counts both as a change and as a use. A retention's trim must not extend a TTL, so it carried the time of the last use.

**What failed.** Giving the trim the present time, for streams without a TTL, makes the test pass. But the change feed finds changed streams by that same field. So after a compaction it
reported the trim, which it promises not to do, and `a_retentions_trim_is_not_reported_after_a_compaction` failed. Every idle stream with a retention would have come back in resumed feeds and exports. That is worse, and was undone.

A second attempt used the head's other time, that of the last use, which means nothing to a stream without a TTL. The owner logged a touch after the trim, and such a stream showed the later of its two times.
The test passed, and so did those of the feed. But a recovery also logs a touch after each write, since it cannot tell which streams have a TTL. So a failover moved the `changed_ms` of a stream that had not changed, by 13 to 16 ms in six runs of six.
That is a new wrong answer. And a stream with both a TTL and a retention needs both times, so the attempt could not help it. It was undone.

Nor can the time be worked out from the cohorts. A head forgets those that are trimmed, but for the latest, and does not say whether a client or the retention has trimmed that one.

Keeping that promise needs another time in each head and in the entry. And the time would mean little, since a retention's trim is logged only when somebody next looks at the stream.

**The fix** changes the promise: `changed_ms` is the time of a *client's* last write or trim. A retention's trim carries that time, and so moves neither of the head's two. It costs nothing.

**The test** is `neither_a_read_nor_a_retentions_trim_moves_the_time_of_the_last_change`. It replaces the expected failure of the old promise.

**An independent check** on a real node read a stream with a TTL through its retention's trim, and then killed the node. Neither the listing's time nor HEAD's moved, and a recovery's renewal did not move the listing's.
