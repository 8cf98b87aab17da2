# A year of history

**Status:** in use.

## The problem

The target load adds 30 TB a month, and the longest run had lasted 90 minutes. From the code it was clear that one
deletion rewrites all of its shard's runs. The goals, for the twelfth month: at most 6 bytes written to the bucket for each
compressed byte appended, and at most $1,000 a month for requests, both without the WAL.

## The benchmark

    freshet-lab bench aged --plot year.svg

Real nodes live on the simulation's clock, against a store that answers in 30 to 150 ms. The figures therefore do not
depend on the machine, and a seed gives the same ones each time. [The load](../../testing/lab/src/bench/aged/life.rs) is
devices that write a record every half minute, conversations in bursts of 5 KB/s, and small orders. Half of the devices
have a retention, and 1% of all streams are deleted each day. Every answer is checked. Each month the benchmark opens every
object in the bucket and looks for dead records, and then kills the writer 24 times.

No single reduction keeps both a year and a checkpoint every 5 s, so there are two:

| | Streams | Their sizes | Checkpoints | Days |
|---|---|---|---|---|
| The year | 4,000, one in 10,000 | A 16th, and so are all thresholds | One an hour | 360 |
| The close-up | 40,000, one in 1,000 | Full | Every 5 s, and again one an hour | 1 |

The difference between the two close-ups is added to each month. "Compressed bytes appended" is the strictest figure that we
could think of: the records alone, in a block of a megabyte, which is 3.3 times smaller than the raw records.

What is assumed and not measured: 10 writers and 128 shards; 4 GETs for a cold stream's head; and the markers' bytes, which are
worked out from the manifests. Readers' requests are not in the bill. The simulated clock charges nothing for CPU, and the
year's shards have 6 runs where a real one has 26. So its latencies show what grows with age, and are too low for a busy node.

## What the old policy did

| | Month 1 | Month 12 |
|---|---|---|
| Write amplification | 11.6 | **16.2** |
| Requests | $718 | $794 |
| In runs | 215 GB | 589 GB |
| Manifest rows | 14,516 | 36,771 |
| Runs of a shard | 13 | 13 |
| A failover; a cold first chunk, p50 and p99 | 766; 214 and 322 ms | 800; 210 and 376 ms |

Three things made up the excess:

- **Small streams never left the runs.** An order of 25 KB was rewritten three times a day for as long as it lived.
- **Retention rewrote objects again and again.** What a trim left of an object went into one new object with the stream's
  newest records, and the next trim cut that one too. Joining objects of under 1 MiB cost another 0.3.
- **A device's record was merged four times** on its way from a checkpoint to the 8-hourly rewrite, at 0.6 each.

## The layout of the oldest run

Rewriting only the tables that a deletion touches was set aside on paper. A table of 16 MiB holds over a thousand small
streams, so at 1% a day every table is touched every day. Small streams must leave the runs, and the question is when.

Both ways were built. These are third months, with the same tiers, and without the markers:

| A stream gets an object | Amplification | Requests | In runs | Stream objects |
|---|---|---|---|---|
| At every rewrite of its shard, so that the oldest run has only heads | 5.25 | **$1,745** | 69 GB | 220 million |
| Once its records have been rewritten for 256 KiB | 5.74 | $897 | 121 GB | 142 million |
| The same with 320 KiB | 5.93 | $905 | 136 GB | 133 million |
| The same with 384 KiB | 6.12 | $891 | 155 GB | 124 million |

The first is simpler, and writes less. But it buys three PUTs a day for each of two million devices. The second is the
ski rental problem, and the old threshold turned out to be the right price for a PUT. It needs no new field: the rent is
the records' size times their age, over the interval between rewrites.

For retention, an object now ends where a cohort ends, so a trim deletes whole objects. The first version moved all of a stream's
records at once, and waited until they could pay for one object for each cohort. That paid twice: waiting saves no PUT for a cohort that has
ended. Now such a cohort moves at once if the rest of its life in the runs would cost more, and the newest cohort stays behind.
That gave 0.2 less, at the same price.

Objects are joined only under 64 KiB, since 64 of those fill a chunk and a read fetches that many at once. Without the close-up,
joining under 1 MiB gave 3.09 and 86 million objects, and no joining gave 2.82 and 144 million, at the same price.

## Tiers

There are 5,760 checkpoints between two rewrites of a shard. With a fan-in of 6 that is four merges, with 9 to 17 it is three, and
from 18 it is two. Third months again:

| Fan-in | A tier ends | Amplification | Requests | Runs of a shard |
|---|---|---|---|---|
| 6 | At fixed sizes | 8.20 | $963 | 13 |
| 12 | At fixed sizes | 6.62 | $1,045 | about 19 |
| 20 | At fixed sizes | 6.30 | $940 | |
| 18 | At a run that is twice any newer one | 5.95 | $995 | |
| 20 | The same, or at three times | 5.74 | $897 | 26 |

The first two rows had a smaller close-up, whose tiny blocks compress worse. With a fan-in of 12, one that was four times as large gave
0.26 less.

We first blamed the fixed sizes for the miss at 12, and were wrong: there the ratio gained 0.04. It matters at 20. A merge sends half of
its bytes to stream objects, so its output often stayed in the tier of its inputs, and was merged again.

**The price is twice as many runs.** A cold load reads a block of each run that knows the stream, a new owner loads each run's index,
and a cold listing reads every run. Those GETs go in parallel, so the simulation shows no delay, but they cost a busy node CPU after a failover.
That cost has not been measured on a cluster at peak load.

We thought that the memory was kept level, since a compaction's inputs now share their windows by size. But a compaction also holds all that
its inputs have of one stream, and in a test a node of 256 MiB took 262 and 281 MiB, where it had taken 204 and 210. So a shard with more than a table's
worth of checkpoints still has a fan-in of 6. The test then took 212, 223 and 231 MiB.

The other way to reach 6 is to rewrite a shard every 16 hours and not every 8, with a fan-in of 12 and about 21 runs. That needs a
separate scan for expired streams, since finding them and dropping them now take a rewrite each. It was not built.

## The result

![Each figure by month, with the old policy in grey](a-year-of-history.svg)

| | Month 1 | Month 12 | All months | Goal for month 12 |
|---|---|---|---|---|
| Write amplification | 5.93 | **5.70** | 5.62 to 5.93 | 6 |
| Requests | $874 | **$974** | $874 to $1,016 | $1,000 |
| Stored, and the part in runs | 6.9 TB, 115 GB | 26.4 TB, 96 GB | | |
| Manifest rows | 10,135 | 9,074 | | No growth |
| A writer's filters and indexes | 17.9 MB | 19.7 MB | | No growth |
| The longest that a record was dead | 9.0 h | 6.5 h | Up to 10.5 h | 24 h |
| A failover, median | 805 ms | 835 ms | 800 to 878 ms | 1.25 times month 1 |
| A cold first chunk, p50 | 251 ms | 236 ms | 220 to 260 ms | 1.25 times month 1 |
| The same, p99 of 128 | 299 ms | 396 ms | 296 to 404 ms | That, and 447 ms |
| The slowest of eight cold listing pages | 155 ms | 163 ms | Up to 396 ms | 447 ms |

The first chunk's p99 is 1.32 times that of month 1. It is the second slowest of 128 reads, and was 296 ms in month 8, so we take that for noise.
The median is about 30 ms above the old policy's, since a chunk now comes from more and smaller objects.

The 5.70 are 3.32 for records in runs, 1.06 for directories, 1.24 for stream objects and 0.08 for markers. The directories are nearly all in
the first two minutes, when a device's head is as large as its one record. Of the $974, stream objects take $720. Neither goal has much room, and
both depend on the load: with more of its bytes from devices, both would be missed.

## The check against real nodes

    freshet-lab bench aged-cluster --streams 72000 --months 1 --day 30s --latency uniform:2-10 -- --memory 2GiB --threads 3

Three real nodes, PostgreSQL and the stand-in store took **52 GB** in streams of their full size. The records compress 3.3 times, and the bucket held
12.7 GB. One node was killed. All 377 million records that were left were read back and checked, `freshet verify` was clean, and no dead record was
older than 6 of the 24 compressed hours. The machine was shared, with a load of 40 to 120 on 32 cores, so a day took 37 s.

These are first months without the close-up. All four ran before the newest cohort stayed behind in the runs:

| | Amplification: runs | Stream objects | Their requests | Their number |
|---|---|---|---|---|
| `bench aged`, 4,000 streams | 1.86 | 1.15 | $525 | 68 million |
| The same, 26,000 streams | 1.43 | 1.15 | $543 | 67 million |
| Real, 26,000 streams, 19 GB, `--memory 1GiB` | 1.16 | 1.06 | $563 | 74 million |
| Real, 72,000 streams, 52 GB | 1.30 | 1.06 | $586 | 72 million |

So the reduction overstates the bytes, and **understates the requests for stream objects by 7 to 12%**, which is more than the room under $1,000.
Shrunken objects compress worse. And with more streams an hour's checkpoint is so large that it writes conversations straight into objects, which saves a
write and costs PUTs; the second row shows a part of that. Days that run late also buy more objects, since the nodes' clock goes on. This checks the reduction of sizes only:
the real run has hourly checkpoints too, so nothing but the close-up has measured the tiers.

The run of 26,000 streams was meant to last three months, with days of 20 s and a store of 30 to 150 ms. It failed in the second, when the machine's load passed 130:
a record had been dead for 32 s, where `--reclaim-within` was 20 s. The sweeps of those minutes took ten times as long as usual, so we blame the load, but have not proved it.

## Failed GETs

A compaction retries each GET for 60 s from its first failure, and its uploads for ever. A test takes the store away for 30 s
(`crates/storage/tests/congestion.rs`). And at the target load a shard's runs now hold 1 GB, so little is lost if it does give up.

## What still grows

- A stream's extents, about 25 bytes for each object, are rewritten with its head. With 1% deleted a day that levels off. If only
  a few streams were ever deleted, each year of history would add about 0.2 to the amplification.
- A compaction holds the keys of all objects that it retires, so the deletion of most of a shard's streams at once is not bounded
  by `--memory`.

[What grew with the bytes stored](growth.md) has the rest.
