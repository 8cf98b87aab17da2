# Bug 357: the documented repair of a WAL overwrote its fences

**Found by** the review of `72a49042`, with its script `repaired_wal_lets_its_sealed_writer_acknowledge.py`.

**How it showed.** An operator put back every key of a damaged WAL, as the manual said. Its cut-off writer came back, and acknowledged numbers that the new owner had given out.

**The cause.** The end had been committed before the gap was found, so a retry only read.

**The fix.** The manual and the status have operators restore only missing keys and the one that is named. A replay that follows a gap fences the final window again before the shards are served.
The audit does not: every repair ends in such a replay. But the cluster retries by itself, so a copy that disobeys the manual can outlast that replay, and overwrite the new fences too.
Nothing in the WAL's keys can withstand that. The writer has then been without news for long, and so [looks for the notice of its seal](bug-358-writer-without-news.md) before it acknowledges.

**The cost** is 32 GETs in each bucket for each retry of a stopped replay.

**The tests** are `no_repair_of_a_wal_lets_its_sealed_writer_acknowledge`, which follows both the new steps and the old, and
`a_repair_that_outlasts_the_replay_lets_no_sealed_writer_acknowledge`, which fails without the look for the notice.

**An independent trial** of the second fencing alone. The script still lost acknowledged appends three times of three. Copying only the lost keys, as the manual now says, lost none.

**A later independent check.** Its script showed no harm in six runs.
