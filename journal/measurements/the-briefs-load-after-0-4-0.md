# The brief's load after 0.4.0

## The questions

One machine of 32 cores cannot hold the brief's load, and a part of it has neither the same writers nor the same thin links. So these need 80 machines:

1. `wal` takes 35 ms more than the store explains. Where do they go, and what does each number of writers give for the same PUTs?
2. Why does a saturated survivor of a restart take 42 s to release a shard?
3. Do new rules for placement keep the 10 s for any share of the nodes, and the writers' number through a deploy?
4. How few machines carry the load, and what fails first?

Fourteen machines of one core first rehearse the scripts.

## Method

| | |
|---|---|
| Machines | 80 nodes and 40 generators of four cores, 8 parts of the store of three, and PostgreSQL on eight. All are shared virtual machines. A tunnel between them takes half a core of a writer. |
| Nodes | `freshet serve --threads 3 --stop-delay 0s`, in three zones, each with `freshet-lab store --parts` beside it |
| Idle streams | 38 million from `bench bulk --appends 0`, in 70 s. Each run adds its own 2 million, so the last of the faults met 62 million in all. |
| Load | `bench steady --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed --clients mix --workers 2 --share I/40`. npm's real producers did not run. |
| Builds | 0.4.0 with its own lab, and `d3537290`. The exploring runs had earlier builds with probes. |

Every run that is listed read all its records back, and had no wrong answer. Six more were lost to faults in our scripts.

## Where the time goes

These runs have no idle streams, and `--min-writers 9`, so that nothing moves unless a writer is replaced.

| Milliseconds | `74ace732` | With [thin calls](../decisions/thin-calls.md) | The same on 24 machines | The floor |
|---|---|---|---|---|
| Delivery p50; p99 | 177; 290 to 480 in the seconds without a move, and 1,265 in all | 169; 247 | 163; 241 | |
| `wal` of the typical append; near p99 | 142 | 138; 185 | 133; 170 | A bare PUT's 95; 155, and 11 for the cut |
| `relay` | 24 | 18; 35 | 16; 39 | Two crossings of a link |
| Outside the node | 8 | 6; 16 | 7; 24 | |
| A writer's cores; packets received a second | 2.4; 25,600 | 2.2; 12,800 | | |
| Its request threads' seconds in the run queue, each second | 0.59 | 0.45 | | 0 |
| The longest wait | 3.2 s | 1.0 s | 1.0 s | |
| Requests a month | | $5,900 | $6,200 | |

In `74ace732`, two objects held a batch 120 ms after its cut at the median, and 174 at p99. The PUT was 100 of the 120.
The witness took 3.7 ms, and 15.6 at p99. Encoding took 1.2, and the answers 1.5. So the rest of `wal` is the waits for the cut and for a core.

A second run of the middle column, with `--threads 3`, gave 164 and 281 ms, and a wait of 2.0 s. The others had `--threads 2`.
On 20 machines, one run gave 183 and 339 ms, and one of `74ace732` with six writers 246 and 1,314. Twelve were not tried, nor was a writer's kill on 20 or 24.

## With the idle streams and default flags

**The targets are missed, and the candidate is not clearly better than 0.4.0.** Its median is lower. Its p99 is higher than in two of 0.4.0's three runs.
The first two rows each followed a seeding. The other five ran in turns on the data of the second, each after a kill of all nodes, with the cluster's version at 3.

| Build | Warm-up | Delivery p50; p99 | Without generators that were 10 ms late | The longest wait | Requests a month | Writers |
|---|---|---|---|---|---|---|
| An earlier candidate, `--threads 2` | 75 s | 162; 293 | 276, of 38 | 2.7 s | $8,100 | 21, then 8 |
| 0.4.0, `--threads 2` | 150 s | 191; 283 | 273, of 37 | 2.1 s | $7,900 | 18 |
| `d3537290` | 90 s | 185; 384 | 355, of 38 | 6.0 s | $9,500 | 18, then 9 from 87 s |
| 0.4.0 | 40 s | 186; 293 | 292, of 39 | 2.5 s | $11,300 | 14 |
| `d3537290` | 70 s | 170; 611 | None was | 3.3 s | $11,200 | 14, then 9 from 59 s |
| 0.4.0 | 40 s | 192; 4,608 | None was | 22.8 s | $11,700 | 13 |
| `d3537290` | 70 s | 164; 306 | None was | 12.0 s | $7,900 | 11 |

The longest wait includes the warm-up, in which every stream is cold. The warm-ups differ since we meant the candidate to have shed its writers first, and in the first two of its runs it had not finished.
So these runs measure the minutes after a restart, and no steady state. In its last 15 s, the last run's p99 was 221 to 268 ms in each second.

## Faults

These are single runs of `d3537290`, finalised, one after another. The times are of the 40 generators: half, 90%, and the last.

| Fault | Streams away, in s | Counted from | Must | No tail is 2 s behind (must: 15 s) |
|---|---|---|---|---|
| All are killed, and start 3 s later | 6.2; 6.9; 7.1 | The start | 10 | 9.3 s |
| All but two | **10.5; 12.0; 12.3** | The start | 10 | 15 s |
| All but two, and they start 8 s later | 8.8; **10.8; 11.4** | The start | 10 | **16.6 s.** Stock producers gave up 26,888 records, none of them acknowledged. |
| Half are killed, and start 3 s later | 2.3; 2.3; 2.4 | The kill | 10 | None was |
| A zone is paused for the rest of the run | 4.5; 4.6; 4.7 | The pause | 8 | 5.2 s |

The kill of half followed a restart, which spreads the shards over more writers. On an earlier build it cost 3.3, 3.5 and 5.3 s, and a restart that spared two 8.0, 8.3 and 12.6.
The logs that we have show no seal but in the seconds after a fault, and the zone's 27 nodes cost 27 seals. A start after 30 s was not run.

**A rolling deploy keeps its writers, and misses its p99:** [bug 880](../bugs/bug-880-deploy-onto-cold-writers.md).

## Three nodes

`bench steady --rate 30000 --streams 50000 --tailers 50000 --sse-percent 100 --zipf 0.6 --tenants 1 --warm-up 25s --duration 12s -- --threads 2 --min-writers 3 --log-puts-per-s 50` ran three times each, in turns, on a machine of its own.

| | 0.4.0 | `08e03695` |
|---|---|---|
| CPU for an append and its delivery | 38.9 to 46.0 µs | 39.2 to 41.5 |
| Delivery p99 | 183 to 185 ms | 183 to 184 |
| Requests a month | $2,030 to $2,060 | $2,030 to $2,040 |
| A node's memory | 188 to 202 MiB | **195 to 216** |

So did `bench steady --rate 1000 --workers 1 --streams 2000 --tailers 2000 --warm-up 70s --duration 15s -- --threads 2`:

| | 0.4.0 | `a629a165` |
|---|---|---|
| Requests a month | $296 to $305 | $301 to $303 |
| Delivery p99 | 236 to 238 ms | **240 to 242** |
| A node's memory | 45 to 66 MiB | **50 to 72** |

The batched row and the cold replay were not timed again.

## What stands in the way

1. **A new owner's cold streams.** Among 50 million streams, a writer that took over a full load still had a full CPU 13 s later. It then counts as slow, and gives shards to another, where they are cold again.
   This seems to decide the deploy, and the waits after a restart. A profile of such a writer is the next step.
2. **Each move holds appends for about a second:** 0.3 to 0.5 s to release, 0.2 to 0.5 for the marker, and 0.15 for the filters. Seconds with a move have a p99 of 400 to 900 ms.
3. **The writers' machines lack cores.** With `--threads 3` their request threads run for 0.7 s a second, and stand in the run queue for 0.9. Fewer than nine writers were replaced for being slow.
4. **The bill is higher for minutes after a restart,** with 530 to 760 PUTs a second where the WAL needs 450. We did not trace the rest, and suspect checkpoints and compactions.

The eighth of the largest target was not traced.
