# The history of the benchmarks' runs

[The benchmarks](../../docs/benchmarks.md) have the current figures and their commands. This entry has every run behind them, and the earlier runs,
whose machines are [listed by letter](#how-they-were-run).

## Version 0.2.0 against `67822936`

These are release builds on a virtual machine of 32 cores (AMD EPYC) with nothing else to do, in three series. Old and new took turns, and commands ran side by side under `taskset`.
[The benchmarks](../../docs/benchmarks.md) have the commands. The new lab drove both servers, but for `large`, the replays and `chaos`: the old server refuses a batch call that the new Rust client sends in `bench large`.
Both versions of the clients wrote to the new server.

### At `bd2d0362`

The cores waited for their host for 181, 231 and 4 s in all in the new version's turns, and for under 2 s in each of the old one's. Only the new turns ended with a run that fills the machine, so not all of that wait
fell on the rows that are compared. But the third turn, which had that run too, has the best figures for log buckets, SSE and 16 threads.

| | Cores | New | Old |
|---|---|---|---|
| The usual load: p50; p99, ms | 4 | 124, 126, 125; 176, 179, 180 | 203, 202, 201; 271, 275, 270 |
| µs for an append; $ | | 125, 148, 153; 2,019, 2,030, 2,039 | 134, 121, 126; 3,437, 3,398, 3,434 |
| Its first lap: p99; $ | 4 | 184, 181, 181; 4,012, 4,011, 4,027 | 274, 275, 276; 3,396, 3,410, 3,442 |
| Three log buckets: p50; p99 | 8 | 15.6, 17.0, 15.1; 36.4, 29.5, 23.0 | 32.6, 33.0, 32.6; 42.1, 41.5, 43.7 |
| µs; $ | | 227, 248, 220; 2,741, 2,748, 2,752 | 293, 316, 302; 10,671, 10,677, 10,664 |
| Batch calls: µs for an append; for a create | 12 | 14.8, 15.8, 15.5; 8.7, 8.8, 9.7 | 24.3, 23.7, 23.2; 14.6, 12.5, 12.1 |
| p99; $ | | 158, 162, 160; 4,271, 4,266, 4,272 | 467, 336, 335; 3,407, 3,437, 3,432 |
| HTTP/2 with SSE: µs; p99 | 12 | 81.9, 93.7, 75.3; 182, 183, 179 | 71.1, 70.6, 75.1; 274, 273, 276 |
| Large records, 300 MB/s offered: written; replayed | 8 | 213, 230, 237; 184, 176, 192 | 253, 291, 284; 225, 231, 231 |
| 620 offered | 8 | 246, 224, 237; 200, 191, 201 | 200, 217, 256; 223, 246, 258 |
| 16 threads: thousands a second; p50; p99 | 32 | 1,195, 1,437; 294, 253; 1,549, 1,381 | Not run |
| `busy`: appends a second; the nodes' CPU, % | 12 | 18,633, 18,047, 16,276; 66, 70, 67 | 21,078, 22,924, 20,857; 78, 67, 63 |
| Longest unavailable, s: quiet; a kill | | 0.24, 0.30, 0.28; 1.95, 1.62, 1.62 | 0.55, 0.57, 0.58; 2.71, 2.52, 2.66 |
| A pause; a cut | | 2.52, 2.86, 2.78; 6.95, 7.06, 7.16 | 4.63, 4.85, 4.13; 9.50, 9.41, 9.41 |
| The moves afterwards | | 1.15, 1.26, 1.09 | 2.35, 2.63, 1.91 |
| Away at well nodes: kill; pause; cut | | 1.80, 1.60, 1.51; 2.25, 2.41, 2.23; 2.14, 2.47, 2.22 | Not reported |
| At the hurt node | | 1.78, 1.55, 1.52; 2.80, 2.92, 2.97; 9.88, 9.74, 9.42 | The longest wait was 10.2, 10.2, 9.9 |
| Unacknowledged records on which stock clients gave up | | 2,602, 2,623, 2,426 | 3,564, 3,849, 3,271 |
| Healthy nodes sealed | | 0, 0, 0 | 0, 1, 0 |

A bare PUT's p99 was 150 to 153 ms throughout. The generator lagged by at most 3 ms at p99, and took 2 to 3.5 µs for a batched append.
The lab does not report the streams of healthy owners apart during a fault at peak load, so their target, 0.4 s over a quiet run's wait, is unmeasured.
`bench idle` and the two simulations ran once each, on a busy machine.

### At `cc55006d`

One round's results survive, and the benchmarks give them. The round before it overran its 15 minutes, and its output was lost. All that is known of it is that half of the 250,000 appends a second did not give a p99 of 200 ms within two minutes.
Its last clusters may have run on beside the next round's first minutes, which had `third-lost`, `slow-node`, the single thread and the hot stream.

- One thread delivered 169,447 a second, at a p99 of 1,252 ms and 10.2 µs each.
- At 35%, three writers took 87,418 appends a second at 130 ms and 191 at p99, for 154 µs each.
- `chaos epoch-burst` did not end in the 110 s that it was given.
- `zone-lost` failed because a tail waited 2.07 s for an acknowledged record.
- In `restart-all`, stock clients were away for 43.5 s, impatient ones for 14.7 and the Rust client for 18.3, which all include 2 s without nodes. A tail waited 35.9 s. The lab counted five seals of healthy nodes, and found no seal in the logs for at least two killed ones. The logs were not kept, and none of this is traced.

### At `cf4cbb74`

The cores waited for their host for 25 s in the third new turn and 48 s in the third old one, and otherwise for about 1 s.

| | Cores | New | Old |
|---|---|---|---|
| A lone append; a lone create, p50 | Shared | 120, 120, 117; 113, 122, 112 | 216, 214, 209; 214, 217, 219 |
| One log bucket down, p99 | 4 | 28.0, 28.4, 27.4 | 57.3, 62.5, 121 |
| All three up, p99 | 4, shared with the warm replay by mistake | 28.3, 29.0, 26.4 | 64.2, 76.5, 135 |
| 100 batches a second: p99; $ | 16 | 145, 141, 143; 3,987, 3,976, 3,980 | 258, 253, 248; 6,131, 6,144, 6,125 |
| µs for a cold append; a create | 8 | 33.6, 32.2, 37.1; 10.0, 11.6, 13.5 | 68.2, 66.2, 64.1; 17.8, 17.8, 16.8 |
| Large records at 100 MB/s: p99; bytes for a byte | 8 | 411, 538, 468; 3.03, 3.06, 3.07 | 536, 557, 640; 3.14, 3.26, 3.24 |
| MB/s of 300; of 620 | 8 | 205, 222, 212; 203, 229, 218 | 272, 281, 281; 201, 252, 204 |
| Cold replay, MB/s | 8 | 178, 175, 174 | 181, 176, 183 |
| Warm replay of 64 KB, GB/s: at the owner; relayed | 8 | 4.33, 4.05, 4.04; 1.02, 0.95, 1.06 | 4.40, 5.08, 4.18; 0.91, 0.91, 0.96 |
| Of 100 B | | 3.14, 2.81, 3.05; 0.83, 0.88, 0.86 | 3.05, 2.87, 2.00; 0.80, 0.77, 0.71 |
| 10,000 readers: first to last; delivery p99 | 8 | 62.7, 51.7, 55.0; 242, 233, 209 | 46.0, 50.2, 49.1; 340, 335, 287 |
| A waiting reader, KB: HTTP/2; HTTP/1.1 | 8 | 3.5, 3.4, 3.4; 1.1, 6.4, 2.6 | 3.9, 3.9, 3.8; 5.6, 6.5, 5.3 |
| TypeScript, thousands of records for a second of CPU: at 20,000 a second; at 2,000 | 5 | 36.3, 33.5, 30.0; 8.5, 9.0, 9.7 | 17.4, 17.9, 18.3; 4.2, 4.0, 4.0 |
| asyncio: at 5,000; at 1,000 | | 13.5, 15.7, 13.7; 4.3, 4.3, 3.4 | 5.9, 6.1, 6.3; 1.4, 1.4, 1.6 |
| Plain Python | | 7.9, 9.7, 8.4; 3.4, 3.4, 3.8 | 5.1, 5.2, 5.2; 1.1, 1.2, 1.1 |

**Runs that gave nothing, with either version.** A node of 32 GiB does not open a million tailed streams for one tenant, and `bench delivered` then waits without a word. `bench large-failover` at 300 MB/s did not end in 60 s.
Most runs of a hot stream did not end in 25 s, which must include reading it back.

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
Now each thread refills, and a connection waits as a whole ([admission](../decisions/admission.md#oldest-first-across-connections)).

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

The latencies in [the plot of cost](latency-and-cost.svg) are from `bench steady --nodes 2 --duration 20s -- --threads 2 --log-puts-per-s N`
at `a24d5f2` ([carry.md](../decisions/carry.md)), and the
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
| Store requests in an idle minute | 0 at that commit. Since then the three oldest nodes [each send a GET a second](../decisions/copies.md#what-it-costs). |
| A create's p99, over a warm append's | 1.01 |
| The first append to a cold stream: p99 over a bare GET's | 1.81 |
| The first chunk of a cold history written in 50 bursts: the same | 1.99 |

### Long streams and long runs

`bench replay` of `4027dfc` on A, three runs. A stream of 1 GB replays cold at 288, 232 and 235 MB/s, with 96, 83
and 93% of it from stream objects. With 100,000 producers, a stream refuses the first one's duplicate after its
owner is killed, and its appends' p99 is 1.01, 1.01 and 1.00 times that of a stream with one.

`bench producers --memory 1GiB` takes a stream with 4 million producers through a failover. It has been run
only on a saturated machine: see [its entry](../decisions/producers-are-rows.md#measurements).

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
[memory-under-load.md](../decisions/memory-under-load.md) says what made memory rise before, and
[stream-objects.md](../decisions/stream-objects.md) has the bill.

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
**4.08** s. [failover-time.md](../decisions/failover-time.md) says where the time goes, and has the misses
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

## The figures up to `9e78df2d`

Every run is given, and **misses are in bold**. "Before" is `4c988f6` on the same machines, unless a row names another commit, and changes are between medians. A CPU cost is in
CPU-seconds per million appends, with their deliveries. All ran against a stand-in store, and none against real S3.

† marks a time that was measured with active streams that were neighbours by name, or with no idle ones. That hid
[bug 53](../bugs/bug-53-scattered-names.md), and real names take longer. The lab now scatters its names, and these have not been measured again.
Its other figures are also from before, with shorter names. Latencies of other commits than `3cc2fe82`, `a676c2cb`, `9d57bfed` and `9e78df2d` are from when [one object was enough](../../docs/commit-protocol.md) for a batch.

| | Target | Measured | Commit, profile, [machine](#how-they-were-run) | `freshet-lab` |
|---|---|---|---|---|
| *Latency and throughput* | | | | |
| Delivery p50; p99 at the usual load: 3,125 appends/s and 3,750 tailers for each node | 125 ms; 1.2 times a bare PUT's | 122, 124, 123; 177, 178, 176 ms, or 1.17 to 1.19 times. At `67822936`: 204, 204, 204; 269, 276, 270 | `9e78df2d` release G | `bench steady --warm-up 30s --duration 10s -- --threads 2` |
| Its requests a month; its CPU | No worse | $2,014, $2,027, $2,028; **13% more: 148, 164, 172**. At `67822936`: $3,403, $3,428, $3,444; 144, 145, 153 | The same runs | |
| With three log buckets | p99 of 25 ms | 15, 15, 15; 22.6, 22.9, 22.7 ms, for $2,744, $2,753, $2,747 | `3cc2fe82` release, 32 cores | The first, with `--duration 15s --log-stores 3` |
| With one copy of a batch | | 90, 91, 89; 152, 153, 153 ms | The same | The first, with `--duration 15s` and `--log-single-copy` |
| Its p99 with 100 WAL PUTs a second, not 50 | | 122, 124, 126 ms | `4d7f861` dist A | `bench steady --duration 15s -- --threads 2 --log-puts-per-s 100` |
| At ten times the usual load | No worse | 156, 154, 155 ms; before 155, 157, 158 | `3c7b183` dist D | `bench steady --warm-up 3s --duration 15s --rate 93750 --tailers 112500 --streams 750000 --workers 8 -- --threads 4` |
| One node of 4 threads, offered 120,000 appends/s | No worse | 227, 204, 208 ms; before 323, 220, 664. Below that it uses [**a tenth more CPU**](#the-highest-throughput-fell) | `1ef35da0` release A | [Under the plot](#plots) |
| Delivery p99 with [three log buckets](../decisions/three-zones.md#the-targets) and 200 batches a second, by SSE; by long-poll | 25 ms | 20.5, 20.5, 20.7; 24.4, 24.2, 24.8 ms | About `c483034a` release D | `bench steady --warm-up 4s --duration 10s --log-stores 3 --sse-percent 100`, or `0` |
| With one of them down, slow, silent or empty | 37.5 ms | 29.0 to 32.0 ms, in twelve runs | The same | The same, with `--log-bucket-fault` |
| Of a [change feed](../decisions/change-feed.md), over a tail's | 1.25 | 1.01, in one run | About `d66a5291` release C | `bench feed --nodes 3 --rate 25000 --streams 20000 --producers 2 --duration 20s -- --threads 2` |
| The usual load in a ring's first lap, which doubles the PUTs: delivery p99; CPU; requests a month | 1.2 times a bare PUT's | **184, 183, 224 ms, or 1.23, 1.22, 1.39 times**; **9% more CPU: 177, 192, 224**; **$3,614, $3,691, $3,608**. At `67822936`: 272, 266, 308 ms; 121, 176, 201; $3,389, $3,440, $3,357 | `9d57bfed` release F | `bench steady --warm-up 12s --duration 10s -- --threads 2` |
| *Batch calls, with every append delivered by `/v1/tail`* | | | | |
| CPU for an append and its delivery, at 250,000 a second to a million streams on three nodes | A quarter of `67822936`'s | **Two thirds: 15.5, 15.2, 15.6 µs**; at `67822936` 25.0, 23.8, 23.4 | `9e78df2d` release G | `bench delivered --tenants 1 --rate 250000 --streams 1000000 --warm-up 5s --duration 120s -- --threads 4` |
| Delivery p50; p99 | | 104, 104, 105; 158, 157, 158 ms. At `67822936`: 227, 225, 225; 297, 295, 293 | The same runs | |
| Requests a month | | [**A quarter more**](../decisions/writers.md#more-writers-and-more-batches): $4,290, $4,280, $4,270; at `67822936` $3,439, $3,437, $3,442 | The same runs | |
| CPU for creating a stream | 0.4 of `67822936`'s | **0.68: 9.1, 9.1, 10.5 µs**; at `67822936` 13.2, 13.4, 17.1 | The same runs | |
| The most that [one node](../decisions/lanes.md) takes, on sixteen threads; on one | | 1,549, 1,402, 1,430 thousand a second, at a p99 of 0.38 to 0.39 s; 177, 213, 189 thousand | `a676c2cb`, 32 cores on a busy host | `bench delivered --nodes 1 --tenants 1 --warm-up 3s --duration 6s --producers 16 --in-flight 400000 -- --threads 16`. For one thread, leave out `--producers` and `--in-flight` |
| *CPU and memory* | | | | |
| CPU for a stock HTTP/2 append with an SSE reader | 0.6 of `67822936`'s | **No less: 77.4, 76.6; 80.8, 82.9; 87.3, 87.3**. At `67822936`: 78.5, 74.5; 81.0, 80.3; 83.1, 83.0 | `9e78df2d` release G, two at a time | `bench steady --rate 30000 --streams 50000 --tailers 50000 --sse-percent 100 --zipf 0.6 --tenants 1 --warm-up 30s --duration 10s -- --threads 2` |
| Its delivery p99 | No worse | 180, 176; 177, 177; 178, 180 ms. At `67822936`: 273, 274; 274, 276; 273, 274 | The same runs | |
| CPU at ten times the usual load | 25% less | **No less: 77.6, 74.0, 70.2**; before 70.6, 74.1, 77.3 | `3c7b183` dist D | As for that load's p99 |
| CPU in conversations | 25% less | **10% less: 84.5, 88.8, 76.1**; before 91.5, 94.2, 102.5 | `3c7b183` dist D | `bench conversations --duration 15s -- --threads 2` |
| Their delivery p99 | No worse | 149, 152, 150 ms; before 153, 150, 149 | The same runs | |
| CPU over HTTP/1.1, with tokens | 25% less | **9% less: 163, 175, 142**; before 175, 178, 190 | `3c7b183` dist D | `bench steady --http 1.1 --rate 8000 --tailers 4000 --streams 10000 --tenants 4 --warm-up 3s --duration 10s -- --threads 4` |
| Its delivery p99 | No worse | 153, 153, 149 ms; before 153, 152, 151 | The same runs | |
| An append's CPU over a bare HTTP server's, at the owner; relayed | 2; 3 | 1.81, 1.94, 1.69; 2.23, 2.06, 2.12 | `4d7f861` dist A | `bench cpu --warm-up 2s --duration 10s` |
| A record in a batch call, over an append | 0.125 | **0.43, 0.45, 0.44** | The same runs | |
| A waiting SSE reader over HTTP/1.1 | 8 KB | 6.6, 5.5, 7.6 KB; before 18.8, 19.0, 18.8. [With TLS, **14**](../decisions/waiting-readers.md#measurements) | `3c7b183` dist D | `bench fanout --nodes 1 --tenants 1 --http 1.1 --sse-percent 100 --readers 16000 --rate 10 --tailers 0 --streams 10 --warm-up 2s --duration 1s -- --threads 4 --memory 8GiB` |
| Over HTTP/2 | 5 KB | 3.4, 3.8, 3.4 KB; before 5.0, 4.6, 4.7 | `3c7b183` dist D | The same, with `--http 2` |
| *Reading* | | | | |
| Warm replay of 64 KB records, four readers at the owner | Twice as fast | 3.2 times: 4.30, 5.24, 4.54 GB/s; before 1.43, 1.43, 1.40 | `27dd1c3` release D | `bench warm-replay --nodes 2 --memory 8GiB --idle-after 2s --duration 700ms --readers 4` |
| Of 100 B records | Twice | 2.3 times: 2.80, 2.88, 2.46; before 1.23, 1.26, 1.16 | The same runs | |
| Of 64 KB records, relayed | Twice | **1.2 times: 0.98, 1.00, 1.00**; before 0.81, 0.83, 0.55 | The same runs | |
| Of 64 KB records, one reader at the owner | Twice | 2.1 times: 1.64, 1.66, 1.47; before 0.79, 0.78, 0.66 | `27dd1c3` release D | The same, with `--readers 1` |
| Of 100 B records | Twice | **1.6 times: 1.11, 1.13, 0.98**; before 0.69, 0.69, 0.69 | The same runs | |
| Cold replay of 1 GB | | 288, 232, 235 MB/s | `4027dfc` dist A | `bench replay` |
| First to last of 10,000 readers of a stream, median | 50 ms | 29, 34, 31 ms | `4d7f861` dist A | `bench fanout --nodes 1 --warm-up 1s --duration 8s -- --threads 4` |
| *[Large records](../decisions/large-records.md), on one node of 4 cores* | | | | |
| Ingest for a minute; replay straight afterwards | 600; 300 MB/s | **499**; 438 MB/s. Later **411**, for 25 s on 8 cores | `3c7b183` release D | `bench large --bandwidth-mb-s 80 --rate-mb-s 620`, which keeps 37 GB in memory |
| With 1 MB records, not 64 KB | 600; 300 | **553**; 456 | Before `a052f40`, release, a quiet machine | The same, with `--record-size 1MB` |
| Small appends' p99 beside 300 MB/s, over quiet | 1.25 | **2.1 to 3.6**. Later up to **10.3**, on 8 cores | The same | `bench large-failover --bandwidth-mb-s 80 --rate-mb-s 300 --duration 12s` |
| A failover at that rate † | 2 s | **2.9, 3.0, 3.1 s** | The same | The same |
| *250,000 appends/s and 300,000 tailers* | | | | |
| On one machine, with nine nodes, the generator and the store: delivery p99; requests a month | 200 ms; $5,500 | **Overloaded: 68 s; $9,317, and two more runs did not end in 190 s**. At `67822936`: 24 s; $9,767, and one more did not end | `9e78df2d` release G | [In the journal](../decisions/writers.md#more-writers-and-more-batches) |
| On 8 nodes of 4 cores, one of them killed: delivery p99; requests a month † | | 162 to 163 ms, and [up to **321** on busy hosts](#the-target-load); $5,465 | `4d7f861` dist | [The target load](#the-load-on-80-nodes) |
| On 80 nodes: requests a month | $7,000 | $6,556; before $53,660. Bytes between zones add $3,743 | `908b7f6` dist E | [The target load](#the-load-on-80-nodes) |
| Delivery p99, over a bare PUT's | 1.25 | **1.30** (205 ms); before 1.26 (196 ms) | The same run | |
| CPU | A third less | **26% less: 152**; before 206 | The same run | |
| With the mix of clients, on busy hosts: requests a month; p99 over a bare PUT's; CPU | $7,000; 1.25; 137 | $5,962; **4.8** (967 ms); **162** | `ac2c1b5f` release E | The same, with `--clients mix --duration 250s` |
| The longest that a stream is unavailable when a writer loses power † | | 4.6 s, and 7.3 as its shards move again; **10.8 before any fault**. At `fd92cb3`, 5.1 and 4.1 before any fault | The same run | |
| When a zone of 27 nodes is cut off † | 10 s | 8.0 s; 9.8 at `fd92cb3`, **15.2** at `908b7f6` | The same run | |
| When all lose power, counted from their new start † | 15 s | **About 20 s**; **19** at `fd92cb3`, **54** at `908b7f6` | The same run | |
| On [8 nodes at 61% of their CPU](../decisions/many-nodes-at-once.md#eight-nodes-at-65-of-their-cpu): a power loss; a pause; a cut † | 5 s | **7.7**, 4.2, 4.3; **5.6, 7.5**, 4.7; **5.3, 5.3, 5.9** s | `ac2c1b5f` release, 8 cores each | The same, with `--duration 440s`, and `--threads 5` on the nodes |
| [Rebuilding the database](../decisions/rebuild.md) under that load † | 60 s | 24.5 s for the command. Streams were unavailable for up to 80 s, and **one healthy node was sealed** | `782f011` release E | `freshet rebuild`, during a run on 80 nodes |
| A tenth of the load on 24 nodes | 200 PUTs a second | 143 | [One busy machine](../decisions/writers.md#two-designs) | `bench steady --nodes 24 --rate 25000 --tailers 30000 --streams 200000 -- --threads 2` |
| *Failures on one machine: the longest that a stream is unavailable* | | | | |
| After `kill -9` | 2 s | **2.06**, 1.74, 1.82 s | `6e0a63c6` release, 8 cores | `chaos kill` |
| After a pause | 4 s | **4.49, 4.25, 4.22 s** | The same | `chaos zombie` |
| After a partition | 4 s | 3.87, 3.83, 3.36 s | The same | `chaos partition` |
| In a planned move | 1 s | **1.22, 1.16, 1.25 s** | The same | `chaos epoch-burst` |
| On 4 busy nodes, the worst of a kill, a pause and a cut | 4 s | **9.6, 8.0, 8.6 s**, each in the cut. Latency was back 11 to 12 s after it, and once not within 10 s of the pause | `43d61633` release, 8 cores | `chaos failure-at-peak --variant busy` |
| After 100 of 1,000 nodes are killed † | 10 s | 4.8 s | `722a608` dist C | `bench scale --nodes 1000 --duration 4s` |
| The same with eight writers, one of them among the killed, at a 125th of the target load † | 10 s | 2.0 s | [One run](../decisions/writers.md#two-designs) | `bench scale --nodes 1000 --rate-per-node 2 --duration 16s -- --writer-load 320` |
| While the database is [down for 120 s](../decisions/database-outages.md), at 28,000 appends/s for each writer | 2 s | 0.5 s, in one run; 149 s at `fde4765` | `8edfe15` release D | `chaos database-failover --idle-streams-per-node 300000` |
| *Many streams, and long runs* | | | | |
| Month three of [a simulated year](../decisions/a-year-of-history.md): write amplification; requests beside the WAL's | 6; $1,000 | **6.27; $2,005** ([why](../decisions/packs.md#what-it-costs-a-year-of-devices)) | About `b31588f8` | `bench aged --months 3` |
| Its failover, and a cold first chunk's p99, over month one's | 1.25 | 1.04; **1.32** | The same run | |
| 40 million idle streams | | 7.9 bytes of memory each, and 8.6 MB of SQL | `4027dfc` dist A | `bench idle` |
| The largest node's peak memory in 30 minutes | | 169, 171, 172 MiB | `4027dfc` dist A | `bench soak` |

The journal explains the misses of [the port](cost-of-the-port.md), [batch calls](cost-per-record.md),
[warm replay](../decisions/warm-replay.md), [large records](../decisions/large-records.md), [80 nodes](../decisions/writers.md) and
[their failures](../decisions/many-nodes-at-once.md). Many scenarios [at peak load](../../docs/peak-load.md) miss their targets too, and are not in this table.

### Plots

![Delivery p99 against the load on one node](latency-and-load.svg)

The lines join the medians of three runs. The plot is of `27dd1c3`, which collapsed past 90,000 appends a second.
That has been [explained and mended](#the-highest-throughput-fell), and the table has the later figures.

    freshet-lab bench steady --nodes 1 --rate R --tailers 7500 --streams 50000 --zipf 0.6 --workers 5 \
      --warm-up 2s --duration 6s -- --threads 4

![Delivery p99 against the monthly cost of WAL PUTs](latency-and-cost.svg)

These latencies are from `bench steady --nodes 2 --duration 20s -- --threads 2 --log-puts-per-s N` at `a24d5f2`, without LTO
([journal/carry.md](../decisions/carry.md)). The costs are worked out for 8 and for 80 nodes that all write, at $13 a month for one PUT a second.

### How they were run

`cargo build --profile dist --workspace` builds `target/dist/freshet-lab`. On one machine, each command starts its own cluster with PostgreSQL and
the stand-in store (30-150 ms, 1% of PUTs fail), uses a fresh seed, and checks every answer. `FRESHET_BIN` names another server to measure.

`dist` optimises the whole program as one unit (fat LTO), which [saves about 8% of an append's
CPU](cost-per-append.md#a-second-round) and takes minutes longer to build. `release` does without. At `4c988f6` and before,
today's `dist` was called `release`. Both sides of each comparison had the same settings for LTO.

| Virtual machine | |
|---|---|
| A | 8 cores, with nothing else to do |
| C | 32 cores that were shared with other work, so its latencies are poor evidence |
| D | 32 cores, with nothing else to do. Old and new took turns, and [some commands ran side by side](#against-4c988f6-on-a-quiet-machine) on separate cores. |
| E | 80 machines of 4 cores in three zones, with no added delay. The store, the database and ten generators had 8 cores each. |
| F | 32 cores, with nothing else to do, on a shared host. Old and new took turns, and the new `freshet-lab` ran `bench delivered` for both. The host was busy in the third round: the cores waited for it for 1,476 s in all during the new version's turn and 204 s during the old one's, against at most 31 s in the other rounds. |
| G | As F, with the new `freshet-lab` for every command. The usual load had 8 cores, beside two runs with SSE on 12 each. The cores waited for the host for 8, 78 and 18 s in the new version's turns, and for 3 to 7 s in the old one's. |

### The load on 80 nodes

250,000 appends/s, 300,000 tailers, and 2 million active streams of 40 million. On 80 nodes, each with `--threads 2`, a `--zone` and
`--auth-keys`, generator `I` of ten ran:

    freshet-lab bench bulk --urls $URLS --first $((I * 3800000)) --streams 3800000 --appends 0 --in-flight 2
    freshet-lab bench steady --urls $URLS --admin-urls $ADMIN_URLS --share $I/10 --seed $SEED --begin-at $TIME --workers 5 \
      --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed --warm-up 40s --duration 150s --save share-$I.json

`bench merge share-*.json` gives the figures. Those from before are of the first 60 s. Over the same 60 s, the newer run cost $6,847, and its p99 was
**1.38** times a bare PUT's, since it removed a writer then. The 8 nodes had [four generators, for ten minutes](#the-target-load).

### Its set-up on separate machines

Each role is one command. Run `freshet key new` once, and give `auth-keys.json` to every node. The stand-in store keeps
everything in memory.

```sh
# The store
freshet-lab store --listen 0.0.0.0:9000

# PostgreSQL, not as root
initdb -D data -U freshet -A trust && echo "host all all all trust" >> data/pg_hba.conf
postgres -D data -k '' -c listen_addresses='*' -c max_connections=1000

# Each node
export AWS_ENDPOINT_URL=http://STORE:9000 AWS_ACCESS_KEY_ID=freshet AWS_SECRET_ACCESS_KEY=freshet-secret AWS_REGION=us-east-1
freshet serve --sql postgres://freshet@SQL:5432/postgres --store s3://freshet --auth-keys auth-keys.json --allow-plaintext \
  --listen 0.0.0.0:4437 --admin-listen 0.0.0.0:4438 --peer-listen 0.0.0.0:4439 --advertise HOST:4439 --zone ZONE 2>>node.log

# Generator I of four, from 0. All get the same tokens, seed and time, which must leave two minutes for creating streams.
export FRESHET_TOKENS=$(for tenant in 1 2 3 4; do freshet token --read '*' --write '*' --expires-in 1d --subject t$tenant; done | paste -sd,)
export FRESHET_ADMIN_TOKEN=$(freshet token --admin --expires-in 1d)    # to count the writers and the bytes between zones
URLS=http://HOST1:4437,...  ADMIN_URLS=http://HOST1:4438,...
freshet-lab bench bulk --urls $URLS --first $((I * 10000000)) --streams 10000000 --appends 0
freshet-lab bench steady --urls $URLS --admin-urls $ADMIN_URLS --clients mix --share $I/4 --seed $SEED \
  --begin-at 2027-01-05T12:00:00Z --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed \
  --duration 10m --save share-$I.json

# Afterwards
freshet-lab bench merge --timeline share-*.json
grep -h -e 'sealed a node' -e 'epoch is over' node*.log
```

That database trusts everybody, so keep it to a private network. Without `--clients`, `bench steady` has clients that wait for ever and retry at once, and `--timeout` alone makes them impatient.
With either, a 408, 429, 503 or broken connection is
always retried, and a run ends early only on a wrong answer. After its end it waits for as long as there is any progress in
five minutes. [The journal](../decisions/failing-at-peak.md) has the failures that these scenarios were made to show.
