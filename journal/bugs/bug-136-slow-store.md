# Bug 136: on a slow store, a node that was cut from it was never sealed

**How it showed.** Found by a trial. The store became 300 ms slower, and one node of three was cut from it. That node's streams got 503 until the fault ended.
At `070fa5e` they were back after 4.7 s. The fix of [bug 26](bug-26-appends-to-a-swapped-bucket.md) caused it.

A node seals a stalled one only once the store has worked for itself for a while: its probes, and the lag of its own WAL, must stay under 600 ms.

| Cause | Fix |
|---|---|
| An acknowledgement waits for a GET after its PUT, and the lag counted both. So it passed the limit on a store that was half as slow. | Probes and heartbeats go by the lag of a batch's present step: landing, or being confirmed. |
| On a store that takes over 600 ms for each request, no node ever passed that test. `070fa5e` has this limit too. | Answers within 1.2 s count as well, if they go on for 3 s and the other node has been stalled for as long. |

**Tests.** `a_node_that_is_cut_from_a_slow_store_is_sealed` and `a_node_whose_reads_of_a_slow_store_hang_is_sealed`, at 400 and 800 ms. Both fail without the fix.

With real nodes on saturated cores, in one run each:

| Added to each request | Fault of one node | Longest wait of a stream |
|---|---|---|
| 300 ms | It is cut from the store | 7.0 s |
| 500 ms | The same | 9.9 s |
| 300 ms | Its GETs hang | 11.2 s |
| 800 ms | None | 3.5 s, and no seal |

**The cost.** A node whose WAL is stuck after a landing is sealed one request's time later.

## The rest

Two cases were left. A node whose GETs alone hung showed only as a stuck WAL, after 6 s. And from a second for each request nobody was sealed, since a healthy node then looks stalled itself.

| Fix | Test |
|---|---|
| Silence counts for GETs alone and for PUTs alone, for as long as the WAL has been waiting too. A probe is a PUT and a GET. | `a_node_whose_reads_or_writes_alone_hang_is_sealed_as_soon_as_one_that_is_cut_off`, `a_node_whose_reads_of_a_slow_store_hang_loses_its_shards_in_time` |
| A second series of probes waits for up to 10 s, and measures the store. The other node must be silent for two and a half times its longest latency. | `a_node_that_is_cut_from_a_store_that_takes_over_a_second_is_sealed` |

On a paused clock, a node whose GETs or PUTs hang is now sealed after 1.5 s on a quick store, within 3 s at 800 ms, and within 4 s at 1.5 s.

**What failed.** A first form sealed a healthy node when a slow store went down for all: the series still vouched for the store while its next probe waited. That probe's time now counts,
and `no_node_is_sealed_while_the_store_is_slow_or_down_for_all` is the test. In that form a probe's GET also hid that all PUTs hung, until the WAL had been stuck for 6 s.

**The cost.** While some node may be stalled, each node sends up to 17 small requests a second, where it sent 7.

## What is open

A recovery and an adoption make their requests to the store one after the other, and several of those are the checks that keep [bug 26](bug-26-appends-to-a-swapped-bucket.md) fixed.
[Serving before the checkpoint](../decisions/serving-before-the-checkpoint.md) took some out of the row. On a paused clock the failover keeps its 10 s at 700 ms for each request, and misses them at 1.5 s.
`a_failover_takes_under_ten_seconds_on_a_store_that_takes_over_a_second` is expected to fail.
The trial also saw a node whose GETs hung keep its shards for 23 s on saturated cores. The same causes would explain that, but it was not traced.

By count, no order of those requests passes the test. The seal takes up to 4 s, since a healthy node's requests take 1.5 s too. Reading the WAL's end, fencing it, storing a marker beside the first batch and looking for the claim would be 6 s more, and [a failover has eight](../decisions/serving-before-the-checkpoint.md#at-full-size) such steps.

These are the times from when a node's GETs begin to hang, at `d755c3af`, with three nodes on a paused clock, in one run each:

| Each request to the store | 0.7 s | 1 s | 1.5 s, as in the test |
|---|---|---|---|
| Sealed after | 4.3 s | 6.5 s | 5.4 s |
| All shards served after | 8.4 s | 12.6 s | 20.2 s |

**The system is at that floor.** After a kill, which needs no wait for the seal, `a_failover_takes_a_bounded_number_of_round_trips_to_a_slow_store` has an append acknowledged after 11.3 to 11.7 s in most seeds, at 1.4 to 1.5 s a request.
That is eight round trips, the append's own included. A failed PUT adds one. The review's script `failover_waits_for_a_slow_store.py`, which cuts a real node from a store of 1.5 s, took 14.4 to 14.7 s at `d0cd6e6d`.
Nothing outlasts the cause, since the failover ends while the store is still slow.
