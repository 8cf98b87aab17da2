# Writers follow the load

**Status:** in use in part. Writers and standbys remain. [One rule for writers](one-rule-for-writers.md) replaced the rules that count them.

## The problem

Eighty nodes carried the target load with 4,100 PUTs a second, which is $53,000 a month for data that costs $690 to keep. A WAL
costs the same however little it holds, so the bill is the number of nodes that write one. And each node had 79 thin links, on
which nearly every call was a packet of its own.

## Two designs

Either few nodes write at full speed, or all write less often. The second was the flag `--cluster-log-puts-per-s`, which is in
the history up to the commit that removes it. Both ran on the same 80 machines of 4 cores, at `908b7f6` with LTO, with 40 million
streams. Each figure is one run, over the same 60 s of this load, shared by ten generators:

    freshet serve --threads 2 --zone ZONE ...
    freshet-lab bench steady --urls ... --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed --warm-up 40s

| | `4c988f6` | All write, 500 PUTs a second between them | **Writers follow the load (kept)** | Target |
|---|---|---|---|---|
| Writers | 80 | 80 | 10, then 9 | |
| Requests a month | $53,660 | $8,157 | $6,847; $6,364 with nine | $7,000 |
| Delivery p50 and p99, ms | 106; 196 | 191; 328 | 112; 216 | |
| That p99 over a bare PUT's | 1.26 | 2.07 | **1.38**; 1.29 with nine | 1.25 |
| CPU-seconds per million appends | 206 | 185 | **152** | 137 |
| TCP segments per append, in and out, with those of the machines' tunnel | 14.8; 17.2 | 10.6; 11.8 | 6.4; 7.8 | |
| Healthy nodes sealed | 0 | 4 | 0 | 0 |

Writing less often also pays for 80 nodes' checkpoints and markers. Its four seals were each of one node as isolated, and we did not
find out why. Bytes between zones cost $3,743 a month besides, at 289 bytes for each append.

Two targets are missed. The standbys take 118 of the 152 CPU-seconds, so what is left is [the port](../measurements/cost-of-the-port.md) at 3,000
requests a second, where little is batched. The p99 is the baseline's or a little worse. Its worst second was the move of the tenth
writer's shards.

On one busy machine, a tenth of the load on 24 nodes took 143 PUTs a second from three writers:

    freshet-lab bench steady --nodes 24 --rate 25000 --tailers 30000 --streams 200000 -- --threads 2

A thousand nodes fit on one machine with the load and `--writer-load` both cut to a 125th. They had eight writers and sent 318 PUTs a
second, as 40 nodes sent 321. When 100 were killed at once, one writer among them, no stream was unavailable for over 2.0 s. That is one run.

    freshet-lab bench scale --nodes 1000 --rate-per-node 2 --duration 16s -- --writer-load 320

## With the mix of clients

The clients above wait for ever and retry at once. These are the quiet parts of [two later runs](many-nodes-at-once.md#on-80-machines-again)
of the same load with `--clients mix`, at `ac2c1b5f` without LTO. So they do not compare with the table above. Each began within 80 s of the
creation of the idle streams.

| | 80 nodes of 4 cores, 78 s | 8 nodes of 8 cores, 35 s | 80 nodes at `908b7f6` with LTO, 17 s | Target |
|---|---|---|---|---|
| Writers | 9 | 8 | 9 | |
| Requests a month | $5,962 | $5,629 | $6,068 | $7,000 |
| Delivery p50 and p99, ms | 171; 967 | 131; 232 | 159; 643 | |
| That p99 over a bare PUT's, which is of the whole run | **4.8** | **1.50** | **3.7** | 1.25 |
| CPU-seconds per million appends | **162** | 97 | **165** | 137 on 80 nodes |
| The part of the nodes' time that the hosts withheld | 11% | 2% | 4% | |

On 80 nodes the writers take 44 of the 162 CPU-seconds, and the standbys 119. The p99 is no passing peak: the median second's was 872 ms.
The writers' machines were only 29% idle, and a bare PUT's p99 was 202 ms, where it was 154 beside the eight nodes. So busy hosts are a part of it,
and we cannot tell how large a part. But no run on 80 nodes with the mix has come near the target.

## More writers and more batches

The default `--writer-load` went from 40,000 to 30,000 for each thread. And a writer cuts a batch for each 750 calls, between 50 and 100 a second (`owner/wal/cut_rate.rs`).
In batch calls, three writers then deliver within 5% of a bare PUT's p99, for [a quarter more in requests](../../docs/benchmarks.md) than `67822936`. Neither change was timed by itself.

With stock clients, one machine of 32 cores could not show what they give, because both versions are overloaded on it. These are release builds, in turn:

    freshet-lab bench steady --nodes 9 --tenants 4 --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed \
      --workers 10 --warm-up 30s --duration 15s -- --threads 4 --memory 10GiB

| | `67822936` | `9e78df2d` | Target |
|---|---|---|---|
| Runs that ended within the 190 s that each was given | 1 of 2, in 177 s | 1 of 3, in 186 s | |
| Delivery p50; p99 | 8.3; 23.9 s | **20.0; 68.5 s** | A p99 of 200 ms |
| A bare PUT's p99; that of the generator's lag | 152; 4.6 ms | 153; 5.9 ms | |
| CPU-seconds per million appends | 82.2 | 80.5 | |
| Writers | 9 | 9 | |
| PUTs; GETs a second | 684; 873 | 623; 1,014 | |
| Requests a month | $9,767 | **$9,317** | $5,500 |

The nodes used 20 cores, and shared the machine with ten threads of the generator and the store. A backlog adds writers, so this is not the bill of a cluster that keeps up.
We do not know why the newer version's waits were longer. It is one run of each, and the cores waited for their host for 78 s in the newer one's turn, against 3 s.

## What a writer is

**Nothing marks a writer but its shards.** We first sketched a set of writers in the cluster map, with a command to change it. But
every use of it needed a fallback for when the set is stale, and that fallback was enough by itself: take the nodes with the most
shards from each zone in turn. The choice then stays put while shards move to carry it out. Only the number lives in the coordinator,
and a new coordinator counts the owners.

**The number follows requests, not CPU.** A writer's CPU includes its share of relaying, which no move relieves, and on shared
machines it says as much about the neighbours. But requests can understate the work, and under backpressure they stop rising just when
more writers are needed. So ten seconds of backlog on over a third of the writers adds half as many again, for an hour.

## What we got wrong

| First version | What showed it | Now |
|---|---|---|
| A standby among four busy nodes | Two of 70 seeds of the peak suite recovered late. | Once the load needs half of the nodes, all write. None of 140 failed. |
| The demand was read while shards split, when their halves have no load yet | A test's count stuck at 5 of 7. | Such samples are skipped. |
| Writers were removed only if no half-second sample in two minutes needed them | On 80 machines samples ranged from 305,000 to 364,000 a second. 13 writers stayed for good, at $8,900. | Removal goes by the average. |
| 16,000 requests a second for each thread | The target load is 317,000 requests, not 250,000: long-polls ask the owner too. Writers used 0.7 to 1.0 of their two cores. | 20,000 |
| A failed writer's shards went to the other writers, which have links and only a few streams each to load | In the simulation of a lost zone, survivors took half as much again while twenty nodes stood idle. Requests were slow for up to 13 s. | They go to standbys, twice as many as there were writers ([now four times](many-nodes-at-once.md#the-backlog-after-an-outage)). Of 12 seeds, none was slow after 6.6 s. |

The simulation's writers take 160 requests a second. At 200, which is the real default scaled down as its cores are, they are
saturated, and three seeds of ten had one stray request of over 2 s. Owning is a larger part of a request's cost there than on real nodes.

    cargo run --profile sim -p freshet-sim -- --suite mass --seeds 24

## A hole in the design: who is to blame for a partition

Of two living nodes that cannot reach each other, the one in more such pairs was sealed. That assumes that all have the same links.
With standbys, a healthy writer is in 27 broken pairs when a zone is cut off, and each standby of that zone in six. So the healthy writers
would have been sealed. A writer is now blamed against a standby only if it has lost a majority, and every node keeps a link to every
writer so that this majority exists when idle. A rule by each node's *fraction* of broken links fails when all writers are on the small side.

The same rule covers an older fault. After a cut of 27 nodes had healed, they rejoined with complaints that were 20 s old, and got five or
six healthy owners [sealed](many-nodes-at-once.md#on-separate-machines-it-got-worse).

## The price

- One failure touches a ninth of the streams, and not an eightieth.
- A writer's WAL fills its memory nine times as fast while the database is down.
- Only the writers' caches hold heads and blocks.
- A failed writer's shards move twice.
- A slow store counts as a backlog too, and adds writers that cannot help.
- The number does not rise while some shard's load is unmeasured, as when its adoption hangs.

## The higher load is taken back

Three fifths of that load ran once with each setting, one after the other:

    freshet-lab bench steady --nodes 9 --tenants 4 --rate 150000 --tailers 180000 --streams 1200000 --zipf 0.6 --sizes mixed \
      --workers 10 --warm-up 30s --duration 10s -- --threads 4 --memory 6GiB

| `--writer-load` | Delivery p50; p99 | Appends that overtook another | Writers at the end |
|---|---|---|---|
| 120,000 | 25 s; 56 s | 2,148,972 | 9 |
| 40,000 | 171 ms; 471 ms | 2,652 | 9 |

A short test ran beside the first, so this is no proof. But three writers probably cannot load that many cold heads, and more are added only once they are far behind.
The default is 40,000 again, so the bill of a large cluster is as it was. A higher one needs a measure of load in which cold and unbatched calls count for more.
