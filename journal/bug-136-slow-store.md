# Bug 136: on a slow store, a node that was cut from it was never sealed

**How it showed.** Found by a tester. The store became 300 ms slower, and one node of three was cut from it. That node's streams got 503 until the fault ended.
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

**What is open.** A stuck WAL takes 6 s to show, so the third case misses the 10 s that hold on a store of 30 to 150 ms. From a second for each request, nobody is sealed for a stall:
a healthy node then looks stalled itself. `a_node_that_is_cut_from_a_store_that_takes_over_a_second_is_sealed` is expected to fail.
The tester also saw a node whose GETs hung keep its shards for 23 s on saturated cores. The same causes would explain that, but it was not traced.
