# Tests that were loosened before 0.2.0

[The inventory](inventory.md) lists the tests that were changed after they had failed, between `67822936` and `72a49042`. This is an independent check of rows t-9, t-12 to t-14 and t-18 to t-27.
It read each commit. It ran only the tests for which it gives figures.

## Made strict again

| Row | What had been lost | Now |
|---|---|---|
| t-12 | `zoned_peaks` cuts a node from its peers and not from the store, since its Python proxy could not carry three log buckets. No test cut a busy writer from those. | `chaos failure-at-peak --variant store-cut --log-stores 3` has that fault, through the lab's proxies. It demands right answers, no healthy node's seal and 10 s, but lacks the promise check's other kinds of request. Like `zoned_peaks`, it is not in CI. One small run passed, with streams away for 2.6 s. The full size has not been run. |
| t-13 | `batches_stay_few_for_some_seconds…` pinned [a delay that faded](bug-152-confirmations-swamped-a-store.md), and still fails: 265 and 296 PUTs, where it allows 152. That delay kept a lull's objects from making the next burst of deletions. A ring deletes none, which `a_shortage_of_requests_leaves_no_wal_objects_to_delete` shows, so the old test was wrong for rings. But its stand-in allowed 6,000 PUTs, and takes 1,958 to 2,124 in 40 seeds. | `a_store_that_stalls_again_and_again_gets_every_append` allows 2,400. |
| t-14 | The median under throttling was allowed 566 ms, as at `67822936`, and no longer twice the rings' floor, which is 340 ms. It is 285 to 328 ms in 24 seeds, and under 190 ms after a ring's first lap, in two. | `a_store_that_throttles_keeps_the_median_within_twice_the_floor_of_two_objects` demands 340 ms of the mean of three runs. One run comes too near that limit to pass for every seed, and still has its 566 ms. |
| t-22 | The drill of `--log-puts-per-s 10` allows 44 PUTs a second. That is right for its five seconds of a first lap on a local disk, but nothing held a busy writer to the rate that it was given. | `after_its_first_lap_a_busy_writer_keeps_to_its_given_rate_of_puts` demands under 11 on a store of 30 to 150 ms. It sends 10.1, and passed 75 seeds. On a store without latency a writer sends 40 a second, and 20 after its first lap: it sends each second object at once. |
| t-25 | `a_free_slot_whose_reads_fail…` no longer asserted that it met its fault. The assertion had looked among the store's calls, which leave out the reads that are made to fail. | Failed reads are counted, and each of its three cases must have one. The failover must also take under 10 s. |

Python's test of a cancelled read had lost its endless body with [bug 379's fix](bug-379-cancelled-read-leaks.md). [Bug 441](bug-441-cancelled-reads-pile-up.md)'s test has a node that sends no headers, and so no response to close.
`test_a_cancelled_read_closes_a_response_whose_body_never_ends` has that case again. The response may be closed after the caller has left, since a task of its own reads it.

## As strict as before

| Row | Change | Why |
|---|---|---|
| t-18 | Bug 71's search lets one seed in 100 take 82% of the cores | The range is a condition on the load, and no demand on the system. Such a seed must meet every limit under a heavier load, and its failure never counts as the expected one. The search also accepts one symptom fewer. A seed over 82% still fails the test, at every run of that commit. |
| t-19 | The failovers on Azurite run alone | Their load, faults and limits are the same. The other tests' CPU had made each request take seconds, which is [bug 136](bug-136-slow-store.md), with an expected failure of its own. Why quiet waits rose by a second is untraced. |
| t-20 | The lab asks the next node for the map | That request only chooses a victim, and a starting node may answer 503. The failure had ended the scenario before two of its three faults. Any error is passed over, but a healthy node's seal and its clients' failures are judged apart. |
| t-21 | An append in flight may get the refusal that it was due | At peak, only the appends of rivals for one claim are due a refusal, which is `stale_producer`. |
| | A producer counts as ahead once that append is acknowledged | Until then the append need not be stored, so the repeat's distance is unknown. The client awaits that acknowledgement before each repeat, except as the run ends. |
| | An undecided search is repeated without the unknown changes that nobody saw | Any unknown change may have had no effect, so an order that it finds is one of the whole history. If it finds none, the check still fails. |
| t-24 | `uncommitted_checkpoints…` has an outage that is a second longer | The third commit was for a batch that came after the outage. The count is the same, and now covers that batch too. |
| | `a_recheck_mends_a_backup…` waits for a stream object | It had failed before its fault, with nothing to damage. |
| | `a_read_can_start_at_the_last_records…` takes the cluster's time | The bound is still 1 ms after the first records. Nothing promises that the cluster's time is the machine's to 1 ms. |
| t-25 | Two samples of `67822936` are skipped | They are of `ForkReply::RefAdded`, which answers only a peer, and is never stored. That release's nodes cannot join later ones. 0.2.0's record of formats has that reply. |
| t-26 | The swapped bucket's checkpoint lets the node stop | The whole bucket is swapped again. The node may stop only for the wrong bucket, and only if a look for the claim went there. The record must survive either way. |
| | Failovers without listings | `9ac35f7c` put back every line that `9d57bfed` had changed in those tests. |

`b0d10802` of row t-21 has two more changes. A stream whose epoch changed during a fault no longer counts as healthy, and so gets a handoff's 10 s and not 2 s, as promised.
And seals are collected when the faults end, so one during the final reads goes unseen.

## Still open

| Row | State |
|---|---|
| t-9 | [Bug 294](bug-294-slow-keys.md) is open. Both strict tests remain with their faults, as expected failures on fixed seeds. The test that allows two seals in eight runs replaced nothing. |
| t-23 | `bench target` is milder. To hold appends behind a failed one is what real producers do, and the collapse without that is [bug 260](bug-260-waiting-clients.md), which has an expected failure. To send an epoch's first append alone is right, since the protocol refuses one that overtakes it. But no test starts all replays at once on cold caches, which `--warm-up 0s` still does. |
| t-27 | One cause of the peak tests' failures on a starved machine is [bug 477](bug-477-proxy-held-a-starting-node.md), which is fixed. Only two of those tests use that proxy, and the inventory counts three. `appends_beyond_the_stores_bandwidth_wait…` passed 101 more seeds, and its one failure stays unexplained. `surge` with three buckets and `overload` each missed 2 s of real time on a machine that was short of CPU. Neither was run again. |

**Bug 294's searches could make CI take any time.** About one seed in 50 seals a node while keys hang, each takes 12 s, and any change to the node draws them anew.
So one commit in 20 would need over 150 seeds, or half an hour. The same seeds now run eight at a time.
