# A log in three zones

## The problem

With [carry](carry.md), delivery p99 is that of one bare PUT, so only a faster store can lower it. The fast stores keep a bucket in
one zone. The plan was to write each WAL object to three of them and count it in two, to fence in two, and to have a bucket
prove its identity before its silence counts.

## What the model added to the plan

`testing/model/src/three_buckets.rs` has a writer that carries, a recovery, stray fences and torn uploads, and a bucket that is
emptied at any moment. It loses an acknowledged batch without any one of the plan's safeguards, and without two more:

- **Copies count by object, not by batch.** The plan had a batch durable when landed objects cover it in two buckets. But fences go slot
  by slot. With the batch in slot 0 of one bucket and in slot 1 of another, each slot can be fenced in the other two.
- **The writer needs the proof of identity too, and after its write.** A recovery fences A and B, and A comes back empty. The sealed writer
  then finds its slot free in A and in C, and acknowledges. A look before the write does not help, since a PUT can be on its way for any
  length of time.

So each node puts a *cookie* into each bucket before it joins, and records its number with its epoch.

| To know that a bucket is the same | Why, or why not |
|---|---|
| Read the cookie every second | Safety would rest on a clock. |
| Make each PUT conditional on the cookie | S3 has conditions only on the key that is written. |
| Wait for all three buckets | One that is down stops the log. |
| Read the cookie after each PUT | Safe, but two round trips for each append. |
| **The same, unless all three have taken the object first** | One of the three would then have had a fence. The second round trip shows only while a bucket is out. |

A cookie's GET costs a fortieth of a PUT. Each attempt to create a cookie has a new number, or a late one could bring a lost cookie back.

## Only the committed end counts

An object that one bucket took is in the log for a recovery that reads that bucket, and not for another. It was never acknowledged, so both
are right. But a relay that looks for its [in-doubt writes](sending-again.md) in a recovered WAL turns that into an answer, and
`freshet rebuild` recovers the WAL again if no marker has passed it yet. So the relay first makes a call to the stream's new owner, which
answers only after it has saved a marker. With one bucket this step is left out.

## Where a WAL is

A flag that all nodes must share cannot be changed by a rolling restart. So each epoch records its buckets' URLs, in the cluster map and in
its markers, and readers open what they find there. The folder in a log bucket comes from the main bucket's name, which the
[guard against copies](copies.md) already ties to the database. A second chain of claims in each log bucket was not needed.

A directory bucket lists in no order, so the sweep takes each log bucket as one page. That holds seconds of WAL and 64 fences for each crash.

## The trials

Both alternatives were built behind hidden flags in the commit "Try a WAL without carry", and removed in the next.

    freshet-lab bench steady --warm-up 4s --duration 10s --log-stores N [--log-bucket-fault down] -- --log-puts-per-s R [FLAG]
    FLAG: --no-carry, or --cut-when-idle, which cuts a batch at once whenever none is in flight, and otherwise at the interval

Delivery p99 in ms, three runs, with the `release` profile. Three nodes take 3,125 appends/s and 3,750 tailers each, half by SSE. Three
benchmarks ran at a time, each on ten cores of one virtual machine, whose host was sometimes busy.

| Buckets | R | Carry, at a fixed interval | Without carry | At once when idle | Its batches a second |
|---|---|---|---|---|---|
| Three | 200 | 22.4, 24.5, 21.6 | | | |
| | 150 | 25.7, 23.5, 24.3 | 26.9, 25.9, 26.9 | 24.6, 23.5, 25.2 | 151 |
| | 125 | 25.5, 25.4, 24.4 | | | |
| | 100 | 26.6, 26.7, 27.1 | 26.5, one run | 26.5, 25.8, 26.3 | 113 |
| | 50 | 36.5, 38.0, 35.6 | | | |
| | 20 | | | 28.5, 28.6, 29.3 | 106 |
| Three, one down | 150 | 33.1, 32.5, 32.9 | 37.1, 34.9, 35.7 | 33.0, 32.5, 31.8 | 150 |
| | 20 | | | 44.5, 46.5, 45.3 | 62 |
| One | 150 | 21.3, 22.5, 21.6 | 24.4, 25.6, 24.2 | 23.6, 22.6, 21.7 | 160 |
| | 100 | 25.2, 25.1, 25.0 | 26.9, one run | | |
| | 20 | | | 27.8, 29.2, 27.8 | 133 |

**Carry stays.** The design's model said that it makes no difference on so fast a store, and at 100 batches a second in three buckets it makes
none. But the interval that the target needs is shorter than a PUT, so batches overlap, and carry takes 2 to 3 ms off. It doubles the bytes, which
costs $5 a month for each writer at this load.

**The fixed interval stays.** Cutting at once is group commit as databases do it, and the guess was that it would save half an interval. It does not:
a busy writer nearly always has a batch in flight, and a quiet one already cuts at once. By itself (R = 20) it makes an append wait out the PUT
ahead of it, so it is 2 ms worse at the same bill, and 12 ms worse when a bucket is down. A fixed interval also lets relays
[gather their appends](fuller-packets.md).

**The default is 200 batches a second.** The guess was 100, for which the design's model gave 18 ms. It left out the wait for the third bucket or
a cookie, the relay, and the timers of the stand-in and the load generator. 150 is a quarter cheaper than 200, and met 25 ms in two runs of three.

The hedge of a quiet writer (200 ms) and the interval without carry (35 ms) were sized for S3 Standard. They now shrink with the buckets'
measured latency, to as little as a quarter.

## The targets

Default flags, the same load, and one benchmark at a time on a quiet machine of 32 cores.

| `bench steady --warm-up 4s --duration 10s --log-stores 3`, with | Target | Delivery p99, ms | p50 |
|---|---|---|---|
| `--sse-percent 100` | 25 | 20.5, 20.5, 20.7 | 14 |
| `--sse-percent 0` | 25 | 24.4, 24.2, 24.8 | 14 |
| `--log-bucket-fault down` | 37.5 | 30.4, 29.0, 29.3 | 21 |
| `--log-bucket-fault slow` | 37.5 | 29.0, 31.2, 32.0 | 21 |
| `--log-bucket-fault silent` | 37.5 | 30.7, 30.5, 31.2 | 21 |
| `--log-bucket-fault empty` | 37.5 | 31.4, 30.5, 29.0 | 21 |
| `--log-stores 1` instead | | 20.1, 19.6, 22.4 | 12 |
| Ten times the load, on 4 threads | | 30.7, 32.2, 31.1 | 15 |

Long-polls meet the target with little to spare. The 7 ms that a failed bucket adds at the median are the cookie's round trip.

## Faults

Every `chaos` scenario below peak load passes at its small size with `--log-stores 1` and with 3. On a machine with three times as many runnable
threads as cores, `overload` once missed P3's 2 s with each. `bad-store` once tried to damage a slot whose deletion was still on its way, and now waits for that.
`zone-loss` is new: a third of the nodes fall silent with a bucket that held one of two copies, which then comes back empty.

The simulation gives half of its seeds log buckets, and `--log-stores N` gives them to all. Of 8,600 mixed seeds, 3,600 with three buckets and 1,500
with one, none lost or reordered a record. Two failed for other reasons. In one, an idle shard was compacted for ever. In the other a shard was handed to
a node that had lost power, and a tail waited 2.1 s for the failover, which the simulation does not excuse.

**Open: the simulation at peak fails with three buckets.** With one, `--suite peak` and `--suite mass` pass. With three, 33 of 35 and 4 of 4 seeds fail,
most because the load then takes over 80% of the simulated cores before any trouble. Those cores are a hundred times too slow, and the WAL's rate is not
scaled down with them. A third of the batches left 20 and 2 failing, and three quarters of the load 12 and 2, so neither change was kept. In some of those
seeds a saturated node was sealed as stalled. Real nodes did not do that: the small `failure-at-peak`, `bursts`, `short-store`,
`resize`, `noisy-neighbour` and `surge` pass with one bucket and with three, although on that busy machine `surge` missed its 2 s in one run of four
with three (2.9 s). The full sizes, `many-nodes` and `database-failover` have not been run with log buckets.
