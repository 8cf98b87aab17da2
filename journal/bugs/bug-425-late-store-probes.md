# Bug 425: on a store of 0.7 s, one failover in twenty took over 10 s

**How it showed.** `a_node_whose_reads_of_a_slow_store_hang_loses_its_shards_in_time` failed now and then, during the work on restores. It does at `72a49042` too.

**The cause.** On a slow store, a seal needs 3 s of the node's stall, and 3 s of another node's answered probes. The writer's read probe began up to 500 ms after its write,
and the observer's patient probes up to 600 ms after the report, because both loops slept for a whole interval while idle. Together that used up the slack.

**The fix.** Both look for a reason every 150 ms, as the quick probe does. They probe no more often than before.

| The test's failover at 700 ms, seeds 0 to 199 | Median | Longest | Over 10 s |
|---|---|---|---|
| Before | 9.0 s | 10.17 s | 9 |
| After | 8.5 s | 9.69 s | 0 |

**The test** is unchanged. A slower store still misses the promise, which is [bug 136](bug-136-slow-store.md).

**A later independent check.** On a store of 0.7 s, one of three nodes was cut from it. In three runs its streams were away for 6.9, 7.0 and 8.7 s.

**A later independent check.** On a store of 0.65 to 0.7 s, a writer was cut from the store three times. Its stream took appends again after 7.9, 9.3 and 8.7 s. It held.
