# Bug 357: the documented repair of a WAL overwrote its fences

**Partly open.** The script, which copies every object back, still loses appends in three runs of three. Its clean run had the unmerged fix of [bug 358](bug-358-writer-without-news.md). The manual's new steps lost nothing.

**Found by** the review of `72a49042`, with its script `repaired_wal_lets_its_sealed_writer_acknowledge.py`.

**How it showed.** An operator put back every key of a damaged WAL, as the manual said. Its cut-off writer came back, and acknowledged numbers that the new owner had given out.

**The cause.** The end had been committed before the gap was found, so a retry only read.

**The fix.** The manual and the status have operators restore only missing keys and the one that is named. A replay that follows a gap fences the final window again before the shards are served.
The audit does not: every repair ends in such a replay. Between a copy that disobeys the manual and that replay, the writer can still acknowledge: that is [bug 358](bug-358-writer-without-news.md).

**The cost** is 32 GETs in each bucket for each retry of a stopped replay.

**The test** is `no_repair_of_a_wal_lets_its_sealed_writer_acknowledge`, which follows both the new steps and the old. It was not run without the fix. The script, which often misses, gave `harm: 0` in one run, on a build that also had the trial of bug 358.

**An independent trial** of the first fix. On the build that landed, the script still lost acknowledged appends three times of three. It follows the old steps, and its copy probably overwrites the new fences too. Copying only the lost keys, as the manual now says, lost none.
