# Bug 70: two suites of the simulation fail (partly open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

`--suite mass` fails seeds 0, 4, 8, 9, 10 and 14 of its first 16, and `--suite peak --log-stores 3` fails every seed. The fix of
[bug 53](bug-53-scattered-names.md) changed none of that. The suites are as they were, and each of the three causes has
[a test](../../testing/sim/src/peak/known_issues.rs). Two are still open, and their tests are expected to fail.

| What fails | What was seen | Test |
|---|---|---|
| A request takes over 2 s, 13 to 35 s after a zone was lost | In seed 0 it is one request, while shards move after the zone's return. The store is busy for half of the time, and for a moment appends are refused. That keeps P4's 10 s, but not the suite's 2 s. | `no_request_is_slow_ten_seconds_after_a_large_cluster_has_lost_a_zone` |
| With three log buckets, the load is too much before any trouble | It takes 81 to 91% of the cores, where the suite allows 80. [Three copies cost more CPU](../decisions/three-zones.md#open-the-simulation-at-peak-fails-with-three-buckets). | `a_cluster_with_three_log_buckets_carries_the_peak_load` |

## Partly fixed: slow requests as shards move

With [the receipts](bug-25-lost-end-of-a-wal.md), all of the first six seeds of the lost zone failed, each with dozens of slow requests. A trace showed handoffs from nodes whose cores were full.

| Cause | Fix | Test |
|---|---|---|
| The zone is lost while the cluster is still adding writers. The first ones kept over twice their load through the pause after the failover, and then gave it up at the usual pace. | Moves from a writer with half as much again as both its share and `--writer-load` are neither put off nor paced. | `only_a_writer_far_above_both_its_share_and_its_load_is_relieved_at_once` |
| Moves were paced by new owner, so a node released its shards one by one, with a checkpoint each. | They are paced by old owner, the busiest first. | `the_moves_that_may_go_at_one_time_are_those_of_the_busiest_owner` |
| After each release a node read every node's marker. That was as many bytes as its checkpoints and compactions wrote. | It reads those of the new owners. | `a_node_that_has_released_a_shard_reads_no_bystanders_marker` |
| Those checkpoints made the compactions of many shards due together. | They go one by one, until a tier is a quarter over its fan-in. | `a_full_tier_can_wait_until_it_has_grown_by_a_quarter` |
| The checkpoint that closed shards wait for had the class of any other. | It has that of a recovery. | Only the seeds below |

With all five, 2 of 18 seeds failed, with nine slow requests between them, the longest of 2.2 s. A shard was closed for at most 1.9 s, where it had been 3.3. Without the first, 11 of 12 failed, and without the second 4 of 9.
In its final form, beside other bugs' fixes, 4 of 12 seeds failed. Real nodes were not measured.

**What failed.** The first fix made 4 of 18 restarts of all end with 14 to 30 writers, where 8 were enough. The nodes had died in the burst that follows a move, and their last heartbeats showed it for as long as
the next coordinator looked. A sealed node now counts with its average: `a_burst_in_a_sealed_nodes_last_heartbeat_does_not_count_as_demand`.
In one such seed the small node below had 30 writers to recover, which took it 7 s, and its reads missed their 10 s. That would be so whenever all 30 nodes are writers, and has no test. With the average, none of 24 seeds had over 10 writers.

**The cost.** While an overloaded writer is relieved, more requests wait for a handoff at one time. A shard can have 24 runs of a tier before it must be compacted, not 19.

**What is left.** The balancer gathers the shards on writers that the suite's load then keeps at 80 to 98% of their cores. A handoff from one takes a flush, a checkpoint, a marker and cold loads,
one after the other, and now and then that comes to 2 s. [Bug 71's test](bug-71-loosened-tests.md) gives each writer a quarter more.

## Partly fixed: a wave of compactions after the trouble

**How it showed.** CI's `a_cluster_at_peak_load_recovers_from_each_kind_of_trouble` failed in seed 2. Ten seconds after a pause, the median was 140 ms, where it had been 80.

**Cause.** The moves to the node that had come back were over by then. But every checkpoint adds a run to all of a node's shards, and handoffs make extra ones, so the tiers of most shards
filled within seconds. Three nodes ran their compactions one by one, but back to back, on cores that were already 70% busy.

**Fix.** After a small compaction, a node's small ones that can wait do so for three times as long as it took, and at most a minute. Those of an overfull tier, a purge or a salvage
do not wait, and nor do large ones.

**Test.** That test, unchanged. The rest has no test of its own, and since any change sends a seed another way, one seed proves little. So `--suite peak` was compared over more:

| Seeds | Failed before | Failed after | 95th percentile of the median after the trouble, over the quiet one |
|---|---|---|---|
| 0 to 279, on which the fix was chosen | 2, 9, 32 | 9 | 1.16 before, 1.12 after |
| 1000 to 1174, run only afterwards | 1017, 1056, 1116 | 1056 | 1.25 before, 1.14 after |

That is 6 of 455 against 2, which is too few to be sure of the rate. The three that failed by their median all pass. A trial in which large compactions rested too, and whose timers differed, failed seeds 9 and 254 of the first 280.

**What is left.** Seeds 9 and 1056 have a p99 of just over 1 s, and had 0.89 and 0.99 s before their trouble. In seed 9, shards are still moving to the node that came back. Seed 1056 was not traced.
So a change to the node can still make one of the test's seven seeds fail. Real nodes were not measured, and nobody has attacked the fix.

**The cost.** A shard spends longer with 20 to 24 runs of a tier, which a cold read pays for.

**Also tried.** A random delay four times as long did about as well over 105 seeds, but 31 compactions began in an overfull tier, against 6 with the rest and 1 with neither.

## Fixed: thousands of cold reads on a small node

**How it showed.** One node of 64 MiB replaces 30, and 3,000 cold streams were not all read back within 10 s. The node had its shards after 4 s.

**Cause.** The reads wait for [2 MB of memory for blocks](../decisions/many-cold-reads.md), in groups that had to have the same first block. In seed 3 a stream lay in
about eight runs, so a group took 250 KB for six to twelve reads. A shard had several groups, which each paid again for the blocks of its newer runs.

**Fix.** A read joins the nearest group of its shard that has room, whatever its first block. The bound on memory is the same.

**Tests.** `one_small_node_that_replaces_thirty_serves_a_read_of_every_stream_within_ten_seconds` passes its 24 seeds. In four that were timed, the read-back
took 6.2 to 6.5 s, and two of them had missed the 10 s. Groups of twice the size gained nothing more. `reads_of_one_shard_share_a_turn_though_their_first_blocks_differ` is the unit's test.

For a time the test was marked as expected to fail, since seed 13 had a slow request after the restart, before it got to the reads. Somebody else checked that mark.
It was described truly, but was looser than the test: no seed from the first slow request on judged the reads, and a slow request in every seed would have satisfied it.
It also rested on one seed, which the next change to the node sent another way. So the mark is gone. That slow request was not traced, and none of 18 seeds has shown it since.
They found that running a known issue's seeds side by side is as strict as before: the seeds, their order and the check of the symptom are the same.

**Attempts to break it.** A review judged the test's 24 seeds, in place of 4, to be no looser.

**On real nodes.** The promise check killed one of three nodes at 76 to 96% of their CPU, with one of three log buckets silent or emptied. At `7009387d`, streams were away for 9.3 to 12.2 s,
and once for 24 s while other programs took some of the cores. At `d01da9af` that was 5.6 to 9.1 s. Nothing was lost. The cause was not traced. [The receipts](bug-25-lost-end-of-a-wal.md) are the likeliest, and
it has not been measured since [bug 152](bug-152-confirmations-swamped-a-store.md).

**At `ac9b6553`** both open tests still fail. After the lost zone, seeds 0 to 4 pass, and in seed 5 a request that comes 29.6 s later takes over 2 s.
With three log buckets the first seed's load takes 91% of the cores, where 80% is allowed. An append would have to cost an eighth less, which no change to admission or failover gives.
