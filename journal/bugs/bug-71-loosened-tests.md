# Bug 71: tests were loosened after they failed (partly open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

The stale reads that the simulation excused are part of [bug 2](bug-02-stale-reads.md). These are the others.

| Loosened | Put back, it gave | Now |
|---|---|---|
| `6fb1a7f`: the simulation's writers take 160 requests a second, not 200 | `--suite mass` fails 6 of 16 seeds, as it does [with 160](bug-70-mass-suite.md). `--suite peak` fails 1 of 35. | The suites keep 160. `no_request_is_slow_ten_seconds_after_writers_at_their_default_load_have_lost_a_zone` has 200, and is expected to fail. |
| The peak suite's store has twice its first bandwidth, and medians are compared in place of p99s | With the first bandwidth 1 of 70 seeds fails, against none. With 200 requests too, 3 of 140. On either store, 4 to 7 of 70 end with over twice their quiet p99. | The suite is as it was. `a_cluster_at_peak_load_on_a_narrow_store_is_soon_back_within_twice_its_quiet_p99` has all three, and is expected to fail. |
| `a120e6b`: `nearly-full` allows impatient clients 26 s, and a recovery up to 60 s or no limit | Not run again. It last took [19.6 and 60 s](bug-62-retry-storms.md). | Both limits are 10 s again. CI does not run this scenario, and bug 62's test stands for it. |
| `0e3f2aa`: CI's `bursts` has only impatient clients | The mix passed in both runs, on eight cores. | CI runs both. |
| Deliveries were timed from when their appends were due, so nothing judged P3's 2 s | 1.8 s in one run of `failure-at-peak --variant busy` | Every scenario at peak holds the time from acknowledgement to tail to 2 s, at its full size and while no node is hurt. [Bug 61's test](bug-61-busy-failover.md) covers a failover. |

The expected failures are in [`known_issues.rs`](../../testing/sim/src/peak/known_issues.rs). Only some seeds show them, and any change to the
node changes which. So each goes through seeds until one fails.

[Bug 221's fix](bug-221-stuck-confirmations-went-unseen.md) has made the second rarer: 2 of 630 seeds fail, against 7 of 315, with the same quiet p99. None is among the first 210, so that test now goes through up to 900.

**At `ac9b6553`** the first test still fails in its second seed, with a request of over 2 s that comes 32 s after the zone was lost. [Bug 70](bug-70-mass-suite.md) describes such handoffs from writers with no CPU to spare.
The second passes 207 seeds. In the next, the p99 after a burst is 632 ms, and was 282 ms before it. Neither was traced further.

**At `bd2d0362`** that search ended at seed 134, before any fault, because its load took 80% of the cores. That range only makes sure that a seed is busy enough and not saturated, and the mean of 210 seeds was 76.0%.
Such a seed now goes on to its fault and must recover, if it is under 82% and at most one seed in a hundred is over the range. Seed 134 recovers, and seed 207 shows the bug as before.
