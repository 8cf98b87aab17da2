# Bug 72: tests that failed now and then

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The journal knew of four tests that failed rarely, and no failure could be repeated, since the tests on a paused clock drew their
numbers from the system. **Three of the four did not fail again, and are not explained.**

**Seeds.** Such a test now takes its random numbers and its time of day from a seed, which it prints if it fails. `FRESHET_TEST_SEED` repeats the run.
Each run still has a new seed, since a fixed one would hide these faults. 437 tests were run 42,267 times, most of them 100 times each, and one run failed.
With the fixes below, none of 25,000 more runs did.

| Test | Before | Cause | After |
|---|---|---|---|
| `carry_shrinks_to_fit…` | 1 in 600 | On a store that had just narrowed, carry stopped while PUTs were late, and the small PUTs that followed were prompt. So the delay signal saw no congestion for seconds, carry stayed unlimited, and the WAL lagged until it refused appends. Now a WAL that has backpressure and late PUTs halves a carry that is still whole. | 0 in 1,200 |
| `a_storm_of_creates…` | 1 in 100 | Tenants' shares of the resident streams were judged in each of 128 stripes alone. Chance makes a small tenant the largest in some stripe, which then evicted its streams. The shares are now estimated for the whole node. | 0 in 1,000 |
| `appends_beyond_the_stores_bandwidth_wait…` | 0 in 2,200 | Not found. It had failed once in some 500 runs, at an earlier commit. | |
| `surge` with three log buckets | 0 in 5 | Not found. With three times as many runnable threads as cores, streams were away for 0.7 to 1.3 s of the 2 s allowed. | |
| `overload` | 0 in 3 | Not found, with about twice as many runnable threads as cores. | |

Both seeds that failed pass with their fix. The first has no test that always fails without it, since any change to the node sends a seed another way,
and 1,200 runs are too few to prove that so rare a failure is gone. The second has
`a_small_tenant_keeps_its_streams_in_a_stripe_in_which_it_has_the_most`.

**Cost.** After half a second of lag, carry takes 7 s to grow back even if the store was not short of bandwidth. An eviction pass counts a sixteenth of the resident streams.
In long storms of creates, a trial saw a tenant that was near its share lose 98 to 152 resident streams, against 19 to 32 before. The noise of that sample is the likely cause, but was not traced.

## A backup without a stream object

`a_recheck_mends_a_backup_though_its_store_was_swapped_for_one_put` failed for 3 of 300 seeds, and for 1799424194629173946, before it had injected any fault. Its node was killed after the first compaction's commit,
and before a marker showed that. So the backup rightly had the older runs, and no stream object to damage. With each of those seeds, a restore gave all ten records.
The test's setup was wrong. It now waits until a backup has a stream object, and the faults and assertions are as they were.

## A second sweep

Each test ran in a process of its own on new seeds, and cheap tests ran more often than dear ones.

| Tests | Runs | Runs of the median test, and of the dearest | Failures |
|---|---|---|---|
| The 988 in `tests/cluster` of `node` and `core` | 17,071 | 17 and 3 | 0 |
| The same with the fix below, and 14 newer ones | 22,037 | 22 and 2 | 0 |
| 402 others of the library crates | 26,013 | 72 and 7 | 0 |

That says little about the dear tests. The first row has only six runs of `a_store_that_serves_few_requests_gets_fewer_batches…`, which was known to fail one seed in eight.
[With its fix](../decisions/refusals-that-shortened-no-queue.md) it passed 200 of 200. `uncommitted_checkpoints_are_not_compacted…` passed 2,185 of 2,185. Its one known failing seed dates from before [its correction](unsettled-fault-tests.md).

**The simulation's tests have fixed seeds,** so one commit always gives one result, but any change to the node draws them anew. One of them is fragile, and has not been mended.
`a_cluster_at_peak_load_on_a_narrow_store_is_soon_back…` searches up to 900 seeds for bug 71, which 2 of 630 have shown. It fails if a seed comes first whose load takes 80% of the cores
before any trouble begins, as seed 134 did in one build. Six seeds of the peak suite took 74 to 77%, so the two outcomes may be about equally rare.

## A scenario asked a node that was starting

`a_kill_a_pause_and_a_cut_on_a_busy_cluster_get_no_healthy_node_sealed` failed once while the host withheld about 70% of the machine's CPU. To choose its second victim, it asked the first node for the map,
3 s after it had started that node again. The node had joined after 2.4 s, had then heard from neither its peers nor the database for half a second, and answered 503. No limit of the scenario was missed.
The harness now asks the next node that is well. The faults come at the same times as before.

## Azurite has no CPU to spare

`an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite` failed once at `114ce010`, beside seven other tests and five stages of the promise check. Streams were away for 15 s, while every request to Azurite took seconds.
The test's load fills that emulator's one thread even on a quiet machine. There, streams were away for 3.7 to 4.6 s in four runs at `32ccb2a6`, and for 4.7 to 5.3 s in four at `bd2d0362`.
Its load and limit are unchanged, and it now runs with no other test beside it.
