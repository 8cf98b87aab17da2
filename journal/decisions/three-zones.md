# A log in three zones

**Status:** in use.

## The problem

With [carry](carry.md), delivery p99 is that of one bare PUT, so only a faster store can lower it. The fast stores keep a bucket in
one zone. The plan was to write each WAL object to three of them and count it in two, to fence in two, and to have a bucket
prove its identity before its silence counts.

## What the model added to the plan

The model of that time had a writer that carries, a recovery, stray fences and torn uploads, and a bucket that is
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

The exception for all three has since been removed, since all three can be swapped ([bug 26](../bugs/bug-26-appends-to-a-swapped-bucket.md)).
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

At 200 batches a second, which was then the default, three writers with 31,250 appends/s each gave this. The last two columns are multiplied out.

| The WAL is in | Delivery p99, ms | CPU-seconds per million appends | Requests and uploads, for each writer | For eight | For ten, as on 80 nodes |
|---|---|---|---|---|---|
| The main store | 156 to 159 | 72 to 76 | $670 | $5,300 | $6,700 |
| Three log buckets | 31 to 32 | 91 to 108 | $1,920 | $15,300 | $19,000 |

The command was `bench steady --log-stores N --rate 93750 --tailers 112500 --streams 150000 --workers 8 -- --threads 4`.

## Faults

Every `chaos` scenario below peak load passes at its small size with `--log-stores 1` and with 3. On a machine with three times as many runnable
threads as cores, `overload` once missed P3's 2 s with each. `bad-store` once tried to damage a slot whose deletion was still on its way, and now waits for that.
`zone-loss` is new: a third of the nodes fall silent with a bucket that held one of two copies, which then comes back empty.

The simulation gives half of its seeds log buckets, and `--log-stores N` gives them to all. Of 8,600 mixed seeds, 3,600 with three buckets and 1,500
with one, none lost or reordered a record. Two failed for other reasons. In one, an idle shard was compacted for ever. In the other a shard was handed to
a node that had lost power, and a tail waited 2.1 s for the failover, which the simulation does not excuse.

The idle shard had a fork that kept records, so it was due for a rewrite at each third of `--reclaim-within`. That was under a second in the two seeds that
showed it again, and shorter than the compaction. So `freshet verify` never found the shard's objects still there. Such a shard now rests nine times as long as its
last compaction took. Without the rest, 3 of the regression test's 20 seeds fail. The tail's wait did not come back in 12,000 more seeds, and nothing was changed for it.
Half of those ran after the changes below, 2,000 each with no log bucket, one and three. One failed, and is open: with three buckets and clocks an hour apart,
a feed did not catch up in 600 s (seed 40013 at `cb0d015c`).

Two scenarios at full size, once each, with `freshet-lab chaos --log-stores 3` in the `dev` profile, on 16 cores of a shared machine:

| Scenario | Result | Operations checked | Failed | Longest unavailability | Worst second's p99 of untouched streams |
|---|---|---|---|---|---|
| `zone-loss` | Passed | 286,919 | 0 | 2.44 s | 2,345 ms, as the zone fell silent. The cause was not looked for. |
| `kill`, of a node with 531,250 streams | Passed | 235,561 | 0 | 0.85 s | 189 ms |

The small `failure-at-peak`, `bursts`, `short-store`, `resize`, `noisy-neighbour` and `surge` pass with one bucket and with three, although on a busy machine `surge`
missed its 2 s in one run of four with three (2.9 s). The other full sizes, `many-nodes` and `database-failover` have not been run with log buckets.

## Open: the simulation at peak fails with three buckets

| Failing seeds | No log bucket | One | Three | Three, saving CPU time (removed) |
|---|---|---|---|---|
| `--suite peak` | 0 of 70; 3 of 140 a few commits earlier | 3 of 70 | 69 of 70 | 9 of 70 |
| `--suite mass` | 2 of 8 | Not run again | 3 of 4 | 5 of 8 |

In 66 of those 69, the load takes over 80% of the simulated cores before any trouble, which the suite rejects. The guess was that 200 batches a second were to blame, but
these suites cut 50. The cost is that of three copies of every request and every carried byte, and of two cookies. The simulation overstates it, since its log buckets are as slow
as the main store, so that more is carried, and share that store's bandwidth. But real writers also take a third more CPU time with three buckets. The suites were not changed.

**A busy node was sealed as stalled,** which was the system's fault. Its WAL's objects were in all three buckets, but the writer had a turn only every 1.5 s, and the
lag passed 6 s. The steps of a write now run on the store's threads, which was not enough, since those are short of time too. So a busy node now never reports its WAL as stuck.
No seed has sealed a healthy node since, neither with the saving below nor without it, but without it few get as far as the trouble. The price is that a node whose WAL
is really stuck is not sealed for that while its tasks wait 200 ms for a turn.

**Saving CPU time was built, and removed.** Once a quarter of its timers were over 3 ms late, a writer cut a quarter of the batches for 10 s, carried none, and read cookies
only if a bucket was late. Each of the nine seeds that still failed recovered too slowly. Thresholds of 2 and 4 ms left 1 to 6 of 35 failing, and so did saving all the time.
Real nodes, in the `dev` profile on a shared machine, had this delivery p99 in ms:

| `bench steady --warm-up 4s --duration 10s --log-stores 3` | With the saving | Without |
|---|---|---|
| The usual load | 22.2, 22.2, in which it never began; 61 with twice as many runnable threads as cores | 23.1 |
| The same, with `--sse-percent 0` | 25.5, in which it never began | Not run |
| Ten times the load, on 4 threads | 45, in which two of three writers began it; 12,337, in which all did, unexplained | 32.7 |

A late timer does not tell a node that is out of CPU time from one that serves a burst, or whose host is busy. The simulated cores are a hundred times too slow, so a
threshold that suits them is within a real node's noise. The next thing to try is the measured utilisation of the threads, or a lower `--writer-load` with three buckets.
