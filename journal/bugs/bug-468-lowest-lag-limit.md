# Bug 468: accepted appends took over 3 s on a narrow store

**Found by** `appends_beyond_the_stores_bandwidth_are_refused_and_the_rest_stay_quick`, which failed in one seed of 40. The fix of [bug 307](bug-307-batches-with-one-copy.md) caused it.

**The cause.** A lagging WAL always accepts some bytes. That floor was chosen when a narrow store got one copy of each batch. With two, it let twice the queue build up.

**The fix** halves the floor, to 32 KiB. In seeds 15 to 32 of that test, with two copies:

| Floor | p99 of accepted appends | Accepted, of 15,000 |
|---|---|---|
| 64 KiB | 1.5 to 3.2 s | 3,968 to 4,318 |
| 32 KiB | 1.3 to 2.2 s | 3,841 to 4,361 |

**The cost.** While the store answers nothing, a writer holds appends back, or refuses them, after half as many bytes.

**The test** is unchanged. Its seed 24 failed without the fix, and passed with it.
