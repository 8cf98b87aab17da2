# The WAL in rings

**Status:** in use.

## The problem

The fixes of [bug 25](../bugs/bug-25-lost-end-of-a-wal.md) and [bug 26](../bugs/bug-26-appends-to-a-swapped-bucket.md) put two GETs and a receipt behind each PUT of the WAL.
On three nodes, delivery went from 89 ms at the median and 151 at p99 to 202 and 268, and the bill from $2,000 a month to $3,400. The checks then needed
[pacing](../bugs/bug-152-confirmations-swamped-a-store.md), and that needed [a fix of its own](../bugs/bug-221-stuck-confirmations-went-unseen.md). And data could still be lost:
an object together with its receipt, or an append whose address led to two buckets at once.

Both bugs have one cause. A free key says nothing: it is the same in the wrong bucket, after a loss, and at the WAL's end.

## The options

| Option | Round trips | Requests for each batch | One object lost | One write forgotten |
|---|---|---|---|---|
| Receipts and two GETs, as in `67822936` | 2 | 4 | Reported | Reported |
| No checks | 1 | 1 | Silent at the end | Silent at the end |
| Rings, one object (`--log-single-copy`) | 1 | 1 | Reported | Silent at the end |
| **Rings, two objects** | 1, and the next batch | 1 | No loss | No loss |

A throwaway prototype on three nodes gave 121 ms at the median and 173 at p99 with two objects, and 90 and 153 with one, each for about $2,000.
Two objects are the default, since one object would be weaker than receipts against a forgotten write. [The protocol](../../docs/commit-protocol.md) has a page of its own.

Against `67822936`, alternating, with `freshet-lab bench steady --warm-up 25s --duration 15s -- --threads 2` in release builds on 32 cores:

| | Before | Rings, at `2b921623` |
|---|---|---|
| One bucket: p50, ms | 202, 203, 202 | 121, 123, 122 |
| p99, ms | 273, 271, 271 | 173, 174, 171 |
| Requests a month | $3,430, $3,388, $3,397 | $2,005, $2,018, $2,025 |
| Three log buckets at 200 batches a second: p50, ms | 33 | 12 |
| p99, ms | 45, 44, 41 | 19, 24, 19 |
| Requests a month | $10,687, $10,681, $10,678 | $6,131, $5,385, $5,395 |

One of the runs with log buckets had a longest wait of 2.4 s, which was not traced. Their default is now 100 batches a second.

## Choices within it

**The map names the rings, and not the epoch's row.** A trim point is useless without its ring. A column would have meant a migration in two databases, and
rings in four stored types. A command, `NameRings`, costs one commit when a ring begins or goes, which is about twice an hour. The first precedes the first adoption's
marker. Otherwise a database that lost its last commits could take a WAL in rings for an empty one of the old kind.

**A standby has no keys.** The first plan gave each standby two keys, and a window of two until its first batch was acknowledged. A model showed that three near
variants of that rule lose data. It also saves no time, since slot 0 needs a whole window of keys anyway. Instead each statement says how far keys are ready, as three buckets
need in any case. Keys are made from when a shard is planned for the node, beside the recovery or the handoff. The cost: for a moment after a first adoption, only the
objects themselves say that keys exist, so the loss of all of them would go unnoticed. That was [bug 275](../bugs/bug-275-first-keys-without-a-witness.md).

**A purge leaves the ring.** The first plan filled a lap with empty batches, and checked each key's header: 1,382 PUTs and GETs, over 28 s. A new ring needs only
the 132 slots whose keys are chosen, and a listing shows that the old one is gone, as it did before. A late PUT cannot bring a record back, because `If-Match` fails on a missing key.
The same is done each hour, busy or not. That costs a busy writer 0.6% more PUTs, and saves a rule.

**Empty batches need two objects too.** If one object were enough for them, later objects would stop carrying them, and its loss would be a gap in front of real records.
So an idle WAL ends in one or two empty batches that are not durable, and nothing may wait for those: not a flush, and not a feed's floor.

**When the second object is sent.** At once if nobody was waiting for an earlier batch and no appends have overlapped lately, and otherwise with the next batch. A busy writer on S3 always has a batch waiting,
so it sends one PUT for each. A store that answers within a quarter of an interval gets two, as it did with receipts. Waiting for the next interval there would have halved
the speed of a client that appends one record after another.

**Carry prefers batches that have no second copy.** With the oldest first, batches of over 1 MiB would be carried again and again while their successors got no copy.

## What failed

- **Keeping the usual pace until the keys ran out.** On a store of 100 requests a second, writers used up their spare keys, stalled, and left appends unanswered. They now ration them.
- **Blanks in groups.** Their bursts overran a store that allowed 1,000 PUTs in 20 s: 1,470 attempts in the class of recovery, and 1,120 to 1,220 in a class of their own. Smaller groups and
  deeper cuts of the rate made it worse. Sent one by one, and in the log's class while that is throttled, they take 1,080 to 1,190. The log's cuts then got a tenth deeper.
- **Trusting the WAL's lag to show that GETs hang.** An append needs no GET now, so such a node was sealed after 13 s, not 2. A busy writer now sends two probes a second.
- **Leaving every trimmed object for the next lap.** A full disk stayed full. Clearing at each complete trim then hit busy writers on quick stores, so the writer must have stood still for a second.
- **One channel for the protocol's whole state.** Each step woke four tasks, and the simulation's peak load took over 80% of the cores.

## What went

Receipts and their fences, the two GETs of each batch, requests that bypassed congestion control and their three timers, the pause between batches, the writer's reach,
routine progress reports and the filling of their keys, and the deletion of each WAL object.

## What it costs

- A first lap has a PUT and a GET more for each batch, and a GET of the claim for each group of blanks. So has every lap during an outage of the database.
- A lone append is three PUTs: its own, the second object, and the idle batch.
- A writer keeps up to a lap of trimmed objects in the store.
- A batch is carried until two objects have landed, and not one. To save most of that, one that has landed and has been sent three times is left out of the next two objects.

## Measurements

`bench steady --warm-up 30s --duration 15s -- --threads 2`, release builds, `67822936` and `3cc2fe82` in turn on 32 quiet cores. Each run had its two or three clusters side by side.
A bare PUT takes 91 ms at the median and 150 at p99, which is the limit for one copy without carry.

| | Delivery p50, ms | p99, ms | Requests, $ a month |
|---|---|---|---|
| Receipts | 204, 205, 204 | 271, 276, 271 | 3,411, 3,385, 3,400 |
| Rings, one object | 90, 91, 89 | 152, 153, 153 | 2,008, 2,016, 2,006 |
| **Rings, two objects** | 123, 124, 122 | 175, 176, 176 | 2,025, 2,016, 2,019 |
| Three log buckets: receipts, 200 batches a second | 33, 34, 34 | 45, 44, 71 | 10,659, 10,690, 10,556 |
| Rings, 200 a second (`2b921623`, an earlier series) | 12, 12, 12 | 19, 24, 19 | 6,131, 5,385, 5,395 |
| **Rings, 100 a second** | 15, 15, 15 | 23, 23, 23 | 2,744, 2,753, 2,747 |

So the rings alone save 114 ms at the median, and the second object gives 33 back. One run of `2b921623` with log buckets had a wait of 2.4 s, which was not traced.

**Large records looked five times slower.** `bench large --bandwidth-mb-s 80 --rate-mb-s 620 --duration 10s` wrote 22, 38 and 40 MB/s, against 186, 222 and 166.
The listings that prove uploads and the rationing of keys were wrong guesses. A trace of the cuts showed an idle WAL with 1.25 MB in flight for the first 6 s, and about 240 MB/s
from the tenth (one run of a development build). That is the size of the limit on a dominant tenant. Since [bug 236](../bugs/bug-236-revocations-without-the-flag.md), a new cluster with tokens creates
`_freshet/tenants`, which counted as another tenant's writing until the first checkpoint. The cluster's own streams no longer count. On a busy machine that gave 165, 156 and 226 MB/s, against 69, 64 and 59.

**The simulation's peak load is at the edge.** A first lap takes it to about 80% of the cores, where the scenario refuses to go on. Small changes to the writer move single seeds across that line.

## Found late

- **A standby could wait for ever.** It makes keys when a shard is planned for it, and so can find its log bucket emptied before any adoption. It then asked for no shards, and only an adoption
  ended such an epoch. It now joins again by itself: `a_standby_that_finds_its_bucket_emptied_during_a_recovery_joins_again`.
- **Some fault tests** were changed or passed without a trace. [They have been traced since](../bugs/unsettled-fault-tests.md).
