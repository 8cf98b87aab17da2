# Bug 491: slow replays starved batch tails that had to catch up

**How it showed.** An independent test of the server found it. While 60 readers replayed a stream at 250 kB/s each, a new `/v1/tail` that was one record of 5,000 bytes behind got nothing until they ended. Readers that never read delayed it by 12 s.

**Cause.** A batch tail could read over 4 KiB only while its tenant held under half of the pool for responses. Replays keep that pool three quarters full, and one that makes progress is never evicted.

**Fix.** After 100 ms, the wait's priority rises. Up to 128 KiB then go ahead of the replays, and a larger chunk takes turns with them.

**Cost.** Batch tails can fill as much of the pool as other replays, where they had half.

**Test.** `slow_replays_do_not_delay_a_batch_tail_that_is_one_record_behind`. The larger chunks have no test: on a paused clock the replays run in step, and leave room now and then even without the fix.
The finder's script gives `harm: 0`. A new tail waits 0.2 s in place of 32 s beside slow readers, and 1.9 s in place of 8.1 s beside 300 that never read. That last wait was not traced.

`chaos overload` had once failed with a tail that waited 7 s beside readers that never read. This bug is the likely cause, but that is not proved.
