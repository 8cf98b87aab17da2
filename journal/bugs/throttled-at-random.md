# A store that throttles at random

**How it showed.** At `32ccb2a6`, `freshet-lab chaos bad-store` failed at its full size, while a fifth of the store's requests were throttled. Streams were unavailable for 22 s with one bucket, and for 14 s with three log buckets.
Nothing was lost. The small size, which the tests run, throttles for only 6 s, and passed. The machine was crowded, but the nodes' slow requests had spent their time waiting for the WAL, and milliseconds in queues.

**The cause.** Throttling cuts the log's rate to nine tenths of what was accepted. If the store throttles the same share at any rate, the cuts go on down to the least rate, which was 5 PUTs a second.
That was enough while an append needed one of them. In [a ring](../decisions/wal-rings.md) it needs two objects, and during the first lap their two blanks. So an append took over a second,
and [a log that lags](../decisions/store-congestion.md#a-log-that-lags) accepts only what it makes durable in 0.75 s.

**The fix** raises the least rate to 10. The first figure is the median append of 30 clients on one new node, in each 5 s of such throttling from its tenth second on. The others are from
`freshet-lab chaos short-store --variant throttled --size small`, whose store really allows each writer only 15 PUTs a second. All but the first row are of a development build, at a load average of over 100.

| Least rate | Median append, s | Attempts over allowed (at most 1.2) | Longest unavailability, s (at most 10) |
|---|---|---|---|
| 5, at `67822936` | 0.37 to 0.42 | | |
| 5 | 0.84 to 1.32 (a release build) | 0.45, 0.57, 0.55, 0.79 | 4.7, 5.2, 6.0, 10.4 |
| **10** | 0.45 to 0.60 | 0.92, 0.88, 0.83 | 3.0, 2.8, 4.2 |
| 12 | 0.39 to 0.56 | 1.02, 1.00, 1.19, 1.17 | 7.0, 3.5, 4.1, 3.1 |
| 15 | 0.41 to 0.49 | 1.14 | 12.9 |

With 10, the full `bad-store` passed in one run each. No stream was away for over 5.6 s with one bucket, or 4.5 s with three.
With 12 it missed limits in other phases, at a load average of 140.

**The cost.** A writer sends a store that is down, or that allows it under 10 PUTs a second, up to twice as many attempts.

## What is left

**Bug 293: an append can still time out.** On a paused clock, three new nodes took 500 appends a second from patient clients for 30 s, while about a quarter of their PUTs to the WAL were throttled at random.
Some append ended as `unknown` in 3 seeds of 3 at a least rate of 5. It still did in 2 of 12 at 10, in 5 of 24 at 12, and in 6 of 24 at 15. So there is a second cause, which was not traced.
Our guess was that old blanks starve in the log's queue, which serves the newest first. But in three runs of 90 s on one real node none did, and no append took over 2.3 s.

That test fails by its seed, so it was not kept. `no_append_times_out_while_the_store_throttles_a_quarter_of_the_puts` was later written from this description, and passes.
No append timed out in over 40 seeds, with or without a warm-up, nor in 8 each with a third and with half of the PUTs throttled. The slowest of 23 seeds took 3.9 s.
Either a later change has removed the second cause, or the two tests differ. So the bug is not counted as fixed.

The rate still falls to its least, where no cut helps. A pacer could notice that the throttled share stays the same after a cut, and take the cut back. That was not tried.

`throttling_a_quarter_of_the_puts_does_not_triple_the_time_of_an_append` shows this, and is expected to fail. The median append takes 679 ms, against 118 ms without throttling. This is no floor, since a PUT needs only a third more attempts.
