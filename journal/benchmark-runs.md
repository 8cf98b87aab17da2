# The history of the benchmarks' runs

[The benchmarks](../docs/benchmarks.md) have the current figures, their commands and the machines. This entry has the detail
behind them, and the earlier runs.

## Against `4c988f6`, on a quiet machine

One `freshet-lab` drove both servers, which took turns, three times each, on machine D. To save time, some commands ran side by
side, each held to cores of its own by `taskset`: `conversations`, HTTP/1.1, `batched` and `fanout` on 10 or 11 each; and later two loads of the
sweep on 10 each, beside two warm replays on 4 and 8. The run at ten times the load had the machine to itself. `bench large` ran
while two other cores were linking.

**CPU.** The same binary varied by up to 37% between runs, so only the 10% in `conversations` and the 9% over HTTP/1.1 lie outside the
baseline's range. The 1 to 10% that [the port](cost-of-the-port.md) saved in `steady` on a busy machine, and the 4 to 6% of
[a record](cost-per-record.md), cannot be seen here.

### The highest throughput fell

    freshet-lab bench steady --nodes 1 --rate R --tailers 7500 --streams 50000 --zipf 0.6 --workers 5 \
      --warm-up 2s --duration 6s -- --threads 4

| Appends/s offered | `4c988f6`: delivery p99, ms | Cores used | `27dd1c3`: delivery p99, ms | Cores used |
|---|---|---|---|---|
| 25,000 | 147, 154, 157 | 1.2, 1.2, 1.3 | 153, 153, 150 | 1.3, 1.2, 1.3 |
| 65,000 | 161, 158, 208 | 2.3, 2.4, 2.6 | 166, 171, 180 | 2.6, 2.4, 2.6 |
| 80,000 | 172, 191, 201 | 2.7, 3.0, 3.2 | 187, 180, 202 | 3.0, 2.9, 3.1 |
| 90,000 | 176, 189, 243 | 3.1, 3.4, 3.6 | **2,566**, 257, **3,054** | 2.6, 3.4, 2.2 |
| 100,000 | 237, 219, 227 | 3.8, 3.4, 3.8 | **7,938, 5,755, 6,631** | 2.2, 2.3, 2.2 |
| 120,000 | 374, 451, 1,042 | 4.0, 4.0, 4.1 | **Stopped after 22 s, unfinished, all three times** | |

Neither build had LTO. The baseline runs out of CPU, at 110,000 to 120,000 appends a second. `27dd1c3` does not: offered 100,000, it
accepts about 60,000, with nearly half of its threads' time unused. We first took that for appends being held back too early.
The load generator's p99 lag was at most 13 ms.

It is the same with LTO and the whole machine. With `--workers 12`, at 50,000 and 100,000, `4c988f6` gave 153 and 262 ms. `3c7b183` gave 161 and
**5,050**, and then 165 and **5,198**.

**The cause was the scheduler.** In the collapse one request thread was fully busy and the other three 40% so. One task refilled the
permits and woke every waiter, and tokio runs a task on the thread that has woken it. So as soon as there was a queue, all new work
began on one thread. Each request also waited by itself, so a producer's appends overtook each other: clients retried 181,000 of them
within seconds, which kept the queue standing. Neither the port nor the renaming had a part in it.
Now each thread refills, and a connection waits as a whole ([admission](admission.md#oldest-first-across-connections)).

The same command on a virtual machine of 8 cores, with the two servers taking turns:

| Appends/s offered | `4c988f6`: delivery p99, ms | CPU, µs an append | Now: delivery p99, ms | CPU, µs an append |
|---|---|---|---|---|
| 80,000 | 185, 166, 195 | 24 to 28 | 183, 176, 168 | 29 to 32 |
| 100,000 | 179, 209, 194 | 22 to 28 | 204, 185, 180 | 27 to 28 |
| 120,000 | 323, 220, 664 | 25 to 26 | 227, 204, 208 | 26 to 27 |

Below its limit the newer server uses about a tenth more CPU. We have not looked into that.

### Warm replay

GB/s of binary streams, without LTO. JSON streams were about as fast.

| | 1 reader, `4c988f6` | `27dd1c3` | 4 readers, `4c988f6` | `27dd1c3` |
|---|---|---|---|---|
| 100 B, at the owner | 0.69, 0.69, 0.69 | 1.11, 1.13, 0.98 | 1.23, 1.26, 1.16 | 2.80, 2.88, 2.46 |
| 64 KB, at the owner | 0.79, 0.78, 0.66 | 1.64, 1.66, 1.47 | 1.43, 1.43, 1.40 | 4.30, 5.24, 4.54 |
| 100 B, relayed | 0.39, 0.40, 0.35 | 0.40, 0.48, 0.48 | 0.68, 0.76, 0.79 | 0.70, 0.82, 0.63 |
| 64 KB, relayed | 0.45, 0.47, 0.42 | 0.54, 0.53, 0.49 | 0.81, 0.83, 0.55 | 0.98, 1.00, 1.00 |

With LTO, ten of twelve runs were stopped by a limit of 45 s that we had set too low. The baseline's one run gave a single reader 0.68 and 0.78 GB/s at the
owner, and that of `3c7b183` gave four readers 2.77 and 4.85.

## Earlier runs

**Profiles.** `dist` optimises the whole program as one unit (fat LTO), which [saves about 8% of an append's
CPU](cost-per-append.md#a-second-round) and takes minutes longer to build. `--release` does without. Every figure
here used the settings of `dist`, which were called `release` at the commits named, except those of commits
from before `ed17b5d`, such as the plot's: they had no LTO.

The machines were virtual. **A** has 8 cores and ran nothing else. **B** has 32 slower ones and ran
nothing else. **C** has 32 that were shared with other work, so its latencies are poor evidence. Where
there were several runs, all are given. Figures are of `4d7f861` unless another commit is named. Nodes then
used huge pages, and [take 3 to 6% more CPU](baseline.md#without-huge-pages) now that they do not.

### From append to delivery

3,125 appends/s and 3,750 tailers for each node; one record in each request, to any node.

| Command | WAL PUT/s per node | Delivery p99, ms | Over a bare PUT's | |
|---|---|---|---|---|
| `bench steady --duration 15s -- --threads 2` | 50 | 150, 150, 150 | 1.00, 0.99, 0.99 | A |
| The same with `--log-puts-per-s 100` | 100 | 122, 124, 126 | 0.81, 0.83, 0.84 | A |
| `bench conversations --duration 15s -- --threads 2` | 50 | 152, 151, 151 | 1.01, 1.00, 1.01 | A |
| The same with `--log-puts-per-s 100` | 100 | 125, 124, 125 | 0.83, 0.82, 0.83 | A |

At ten times that load, on B, it was 153, 152, 152 and 153 ms, for 57 to 61 CPU-seconds per million appends.
Without huge pages, at `8a08d8e`, it was 152, 154 and 153 ms, for 62 to 66:

    freshet-lab bench steady --warm-up 3s --duration 15s --rate 93750 --tailers 112500 \
      --streams 750000 --workers 8 -- --threads 4

The latencies in [the plot of cost](../docs/latency-and-cost.svg) are from `bench steady --nodes 2 --duration 20s -- --threads 2 --log-puts-per-s N`
at `a24d5f2` ([carry.md](carry.md)), and the
costs worked out for 8 and for 80, at $13 a month for one PUT a second.

As the load rises, on one node held to two cores of A, one run each of `09b2efd`:
`bench steady --urls ... --rate R --tailers 7500 --streams 50000 --zipf 0.6 --duration 10s`.

| Appends/s | 20,000 | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 |
|---|---|---|---|---|---|---|
| Delivery p99 at 50 PUT/s, ms | 150 | 154 | 169 | 159 | 212 | 277 |
| At 100 | 123 | 128 | 138 | 161 | 204 | 245 |

The targets at 70% of the highest throughput are 206 and 169 ms, and hold up to 60,000. That is 75% of the
most that was tried, but the node had CPU left at 80,000, so at 70% of its real limit they **may be
missed**. A slower machine of the same kind gave out at about 50,000. On four cores and with
`--rate 120000 --tailers 0`, a node used two, and no append took over 268, 261 and 198 ms.

### The target load

250,000 appends/s, 300,000 tailers, and 2 million active streams of 40 million. Each node has four cores of
its own machine, and one is killed near the end.

    freshet-lab bench bulk --urls ... --first F --streams 9500000 --appends 0        # on each of four
    freshet-lab bench steady --urls ... --share I/4 --seed S --rate 250000 --tailers 300000 \
      --streams 2000000 --duration 600s

| | Delivery p99, ms | Over a bare PUT's (target 1.5) | The longest wait, s | Requests a month |
|---|---|---|---|---|
| 8 nodes, 10 minutes | 162 to 163 | 1.07 | 2.0 | $5,465 |
| The same at `09b2efd` | 161 to 163 | 1.07 | 2.1 | $5,478 |
| The same at `6dd4d64`, on busy hosts | **257 to 321** | **1.6 to 2.0** | 2.8 | $5,349 |
| 80 nodes of 2 cores, earlier still: 70 s, no idle streams, with a kill and a 20 s pause | **527 to 873; 26 s with the busiest stream** | | 3.8 | $47,892 |

With 80 nodes the limit was the machines' network and the one stand-in store, so their capacity is not
known, and batch calls at full speed swamped that store. The seven survivors of the first run then took
1.9 million appends/s through batch calls: `bench bulk --streams 250000 --appends 20` on each of four
generators gave 456,000 to 473,000. [the-target-load.md](the-target-load.md) has every
run, and the profile. [baseline.md](baseline.md) compares the versions.

### CPU for each append, and a crowd of readers

Three runs each, on A.

| Command | | Target | Measured |
|---|---|---|---|
| `bench cpu --warm-up 2s --duration 10s` | CPU-seconds per million appends, at the owner | | 23.0, 23.8, 20.6 |
| | Over a bare server's | 2 | 1.81, 1.94, 1.69 |
| | The same, relayed | 3 | 2.23, 2.06, 2.12 |
| | A record in a batch call, over an append | 0.125 | **0.43, 0.45, 0.44** |
| `bench fanout --nodes 1 --warm-up 1s --duration 8s -- --threads 4` | First to last of 10,000 readers, half long-polling: median, ms | 50 | 29, 34, 31 |
| | Other streams' p99, over that without the crowd | 1.1 | 1.03, 1.02, 0.99 |
| The same with `--sse-percent 100` | First to last: median, ms | 50 | 15, 15, 15 |
| | Other streams' p99 | 1.1 | 1.02, 1.00, 1.01 |

On eight cores of C, `4027dfc` gave the owner **2.00, 2.05** and 1.90 times a bare server's CPU. Beside a second run
that had `_RJEM_MALLOC_CONF=thp:always`, it gave 1.88, **2.35** and 1.81, and that one 1.91, 2.30 and 1.90.

There too, an earlier commit's crowd with long-polls took **55 to 68** ms. The difference is likely
the machine's.

The profiles behind the misses, and the memory for each reader, are in
[cost-per-append.md](cost-per-append.md) and [fan-out.md](fan-out.md).

### Forty million idle streams

`bench idle` of `4027dfc`, three nodes on A, one run.

| | |
|---|---|
| Creates, through the batch call | 278,000 a second; 397,000 at `4d7f861`, on another such machine |
| Node memory for each idle stream | 7.9 bytes; 5.7 on nodes that have just started |
| The database | 8.6 MB |
| A new node is ready in | 430 ms; 383 in an empty cluster |
| Store requests in an idle minute | 0 at that commit. Since then the three oldest nodes [each send a GET a second](copies.md#what-it-costs). |
| A create's p99, over a warm append's | 1.01 |
| The first append to a cold stream: p99 over a bare GET's | 1.81 |
| The first chunk of a cold history written in 50 bursts: the same | 1.99 |

### Long streams and long runs

`bench replay` of `4027dfc` on A, three runs. A stream of 1 GB replays cold at 288, 232 and 235 MB/s, with 96, 83
and 93% of it from stream objects. With 100,000 producers, a stream refuses the first one's duplicate after its
owner is killed, and its appends' p99 is 1.01, 1.01 and 1.00 times that of a stream with one.

`bench producers --memory 1GiB` takes a stream with 4 million producers through a failover. It has been run
only on a saturated machine: see [its entry](producers-are-rows.md#measurements).

`bench soak` of `4027dfc` on A, three runs: 30 minutes with creates, deletes and expiry, and `--memory 2GiB`. In
periods of five:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Delivery p99, ms | 152, 150, 150 | 152, 151, 151 | 151, 150, 151 | 151, 151, 151 | 152, 152, 151 | 154, 152, 152 |
| The largest node's peak, MiB | 154, 154, 156 | 161, 158, 167 | 161, 162, 162 | 168, 168, 172 | 162, 167, 167 | 169, 171, 167 |
| Runs | 200, 246, 204 | 173, 186, 201 | 193, 227, 190 | 174, 222, 184 | 175, 226, 171 | 175, 194, 170 |
| The database, MiB | 7.8, 7.9, 7.8 | 7.8, 7.9, 7.8 | 7.8, 7.9, 7.9 | 7.9, 7.9, 7.9 | 7.9, 7.9, 7.9 | 7.9, 7.9, 7.9 |

Memory rises by 7 to 11% in the first twenty minutes, and then stays level. One run of `0b52645` with
`--duration 90m`, in periods of fifteen:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| The largest node's peak, MiB | 166 | 173 | 174 | 170 | 176 | 170 |
| The bucket, MiB | 436 | 772 | 1,189 | 1,599 | 1,893 | 2,279 |

Reading every stream back at the end of the three runs took a node to 568, 556 and 527 MiB. Afterwards the bucket
held 0.39 times the live records, which compress 2.5 times, and `freshet verify` was clean.
[memory-under-load.md](memory-under-load.md) says what made memory rise before, and
[stream-objects.md](stream-objects.md) has the bill.

### When a node fails

`chaos NAME` of `4027dfc` on A, with over 500,000 streams on the node; in `epoch-burst`, over 100,000 active
ones. Every scenario passed.

| | Runs | The longest that any stream was unavailable, s | Untouched streams' worst second, over their quiet p99 |
|---|---|---|---|
| `kill` | 9 | 0.69 to 1.14 | 1.03 to 1.13 |
| `zombie` | 9 | 2.44 to 2.62 | 1.07 to 1.16, and once **1.36** |
| `epoch-burst`, planned moves | 9 | 0.51 to 0.69 | 1.02 to 1.24 |
| `partition`, nine cuts in each | 3 | 2.05, 2.09, 3.15 | 1.15, 1.12, 1.10 |
| `rolling-restart` | 1 | 0.53 | 1.00 |
| `mass-failure` | 1 | 0.79 | 1.05 |
| `sealer-dies` | 1 | 3.97 | 4.29 |
| `sql-outage` | 1 | 0.36 | 1.05 |
| `random --duration 30m`, with `--seed` 4 and 5 | 2 | 6.27, 5.11 | 8.47, 8.06 |

The targets are 2 s after one kill, 4 s after a pause or a cut, 1 s in a move, and 1.25 in the first three
rows. The one miss was a second in which the zombie came back. In seven runs of `8a08d8e`, `zombie` once took
**4.08** s. [failover-time.md](failover-time.md) says where the time goes, and has the misses
of earlier commits.

### A thousand nodes

`bench scale --nodes N --duration 4s` of `722a608` on C, behind PgBouncer, one run each. No live node was sealed.

| Nodes | 10 | 100 | 1,000 |
|---|---|---|---|
| Balanced after, s | 5.5 | 7.8 | 55 |
| SQL statements a second, under a light load | 205 | 1,505 | 3,176 |
| PostgreSQL's cores | 0.04 | 0.31 | 0.79 |
| A tenth are killed at once: every stream is back after, s | 0.7 | 0.9 | 4.8 |
| The same at `4027dfc` | | 0.8 | 4.7 |
