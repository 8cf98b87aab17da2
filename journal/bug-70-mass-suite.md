# Bug 70: two suites of the simulation fail (open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

`--suite mass` fails seeds 0, 4, 8, 9, 10 and 14 of its first 16, and `--suite peak --log-stores 3` fails every seed. The fix of
[bug 53](bug-53-scattered-names.md) changed none of that. The suites are as they were, and each of the three causes now has
[a test that is expected to fail](../testing/sim/src/peak/known_issues.rs).

| What fails | What was seen | Test |
|---|---|---|
| A request takes over 2 s, 13 to 35 s after a zone was lost | In seed 0 it is one request, while shards move after the zone's return. The store is busy for half of the time, and for a moment appends are refused. That keeps P4's 10 s, but not the suite's 2 s. | `no_request_is_slow_ten_seconds_after_a_large_cluster_has_lost_a_zone` |
| One node of 64 MiB replaces 30, and 3,000 cold streams are not all read back within 10 s | The node has its shards after 4 s. The reads then wait for [2 MB of memory for blocks of records](many-cold-reads.md), and not for directories as in bug 53. With the slower store it failed ten seeds of ten, and later 6 of 14, so its test tries up to 24. | `one_small_node_that_replaces_thirty_serves_a_read_of_every_stream_within_ten_seconds` |
| With three log buckets, the load is too much before any trouble | It takes 81 to 91% of the cores, where the suite allows 80. [Three copies cost more CPU](three-zones.md#open-the-simulation-at-peak-fails-with-three-buckets). | `a_cluster_with_three_log_buckets_carries_the_peak_load` |

No fix was tried for any of them. The second once passed in 6 s, and the change that undid that has not been looked for.

**Attempts to break it.** A tester judged the expected failure's 24 seeds, in place of 4, to be no looser.
