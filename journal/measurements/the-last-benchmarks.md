# The last benchmarks

These are the runs behind [the benchmarks](../../docs/benchmarks.md), which have the commands. All used plain release builds on a virtual machine with 32 cores of an AMD EPYC.
Several commands ran side by side, each pinned to cores that its nodes, store and load shared. Runs are in order, apart by commas. No finished run had a wrong answer.

## Against 0.3.0

`68a9f1c4` and `60f29fdb` ran alternately, both under the lab of `60f29fdb`. In each round of six minutes, the machine's CPUs waited for the host's for 12, 40 and 1.5 s under 0.3.0, and for **188**, 8 and 2.6 s under `60f29fdb`.
So the first pair is biased against `60f29fdb`, and the second for it.

| | Cores | 0.3.0 | `60f29fdb` | Ratios |
|---|---|---|---|---|
| A batched append, µs | 14 | 15.3, 17.5, 16.0 | 15.3, 16.1, 15.0 | 1.00, 0.92, 0.94 |
| A create, µs | | 10.0, 11.1, 10.7 | 9.7, 10.6, 10.4 | |
| p99, ms; dollars | | 194, 189, 191; 2,770, 2,798, 2,807 | 190, 189, 190; 2,860, 2,867, 2,854 | |
| The largest node, MiB | | 963, 936, 942 | 1,001, 1,008, 1,018 | |
| HTTP/2 with SSE, µs | 9 | 86.0, 92.1, 83.6 | 41.3, 43.6, 39.0 | 0.48, 0.47, 0.47 |
| p99, ms | | 184, 182, 182 | 182, 186, 184 | |
| Long-polls, µs | 9 | 137, 152, 138 | 76.2, 84.1, 77.0 | **0.556, 0.553, 0.558** |
| p99, ms | | 193, 213, 191 | 184, 184, 183 | |
| HTTP/1.1, µs | 9 | 122, 144, 124 | 90.7, 79.5, 80.9 | **0.74**, 0.55, **0.652** |
| p99, ms | | 181, 182, 179 | 189, 185, 185 | |
| TLS, µs | 9 | 134, 152, 137 | 91.5, 75.5, 82.6 | 0.68, 0.50, 0.60 |
| p99, ms | | 189, 207, 189 | 187, 184, 188 | |
| Large records, MB/s | 14 | 311, 322, 320 | 367, 352, 357 | **1.18, 1.09, 1.12** |
| Their p99, s | | 8.7, 8.6, 8.5 | 8.1, 8.1, 8.2 | |
| Small appends beside them, p99, ms | 14 | 533, 845, 837 | **987, 665, 693** | |
| The failover then, s | | 4.8, 7.1, 5.7 | **5.9, 3.7, 2.3** | |
| A cold read, ms | 6, and 2 for `60f29fdb` | 361, 361, 363 | 154, 150, 151 | |
| A cold listing, ms | 4, and 2 for `60f29fdb` | 690, 659, 685 | **2,345**, 155, 152 | |
| A cold replay, MB/s | 6 | 196, 183, 184 | 225, 322, 399 | **1.15, 1.76, 2.17** |

The listing of 2.3 s fell in the disturbed round, on two cores, and was not traced. The replay is slower than the 394 to 440 MB/s of `b87afa50` below, also in the two quiet rounds. That was not traced either.
The four loads of single appends cost $1,967 to $2,060 on both sides. TLS took row 2's command with `--tenants 1000 --tls-ca cert.pem --requests-per-connection 10`, and for the nodes `--tls-cert cert.pem --tls-key key.pem --tls-ports clients`.

`failure-at-peak --variant busy` had 16 cores. Times are in seconds: at well nodes / at the hurt node / in the Rust client. The scenario raises its load to 65% of the CPU, so the two sides' loads differ.

| | Appends a second | Kill | Pause | Cut | Moves afterwards | Missed |
|---|---|---|---|---|---|---|
| 0.3.0 | 17,599 | 1.30 / 1.29 / 1.32 | 2.40 / 2.91 / 2.89 | 2.21 / 9.95 / 2.70 | 1.12, 1.05, 0.98 | The 4 s |
| | 12,888 | 1.34 / 1.31 / 1.36 | 2.21 / 3.18 / 2.98 | 2.43 / 9.27 / 2.83 | 1.00, 0.97, 1.15 | The 4 s |
| | 16,870 | 1.48 / 1.47 / 1.47 | 2.48 / 2.80 / 2.82 | 2.26 / 9.59 / 2.75 | 1.06, 1.00, 1.00 | The 4 s |
| `60f29fdb` | 31,625 | 1.26 / 1.24 / 1.34 | 2.30 / 3.23 / 3.03 | 2.69 / 9.87 / 2.96 | 1.04, 0.96, 0.98 | The 4 s; settling after the pause |
| | 59,967 | 1.70 / 1.68 / 1.73 | 2.50 / 5.12 / 3.28 | 2.29 / 10.3 / 2.93 | 1.11, 1.07, 0.95 | The 4 s |
| | 56,572 | 1.63 / 1.61 / 1.87 | 2.79 / 5.19 / 3.29 | 2.84 / 10.0 / 3.25 | 1.15, 1.12, 1.52 | The 4 s; settling after the pause and the cut |

## `60f29fdb` alone

The three bills are from the rounds above. The other rows are from three further rounds, whose CPUs waited for 1.0, 1.7 and 1.2 s.

| | Cores | Runs |
|---|---|---|
| 50 a second: p50; p99; dollars | 3 | 168, 166, 168; 236, 241, 239; 309, 310, 309 |
| 1,000 a second | 3 | 171, 169, 168; 242, 244, 242; 313, 315, 313 |
| 10,000 a second | 6 | 131, 127, 130; 188, 179, 181; 681, 682, 679 |
| Row 7: µs; p50; p99; dollars; PUTs a second | 32 | **No result**, and then 64.5, 65.5; 209, 210; **339, 400**; 6,801, 7,044; 507, 523 |
| 16 threads: deliveries a second; p99; µs | 20 | 1,145,609, 1,181,567, 1,182,401; 462, 445, 450; 13.5, 13.1, 13.1 |
| `small-cluster`: the longest wait in the kill; in the surge, s | 12 | 1.16, 1.01, 1.06; 1.67, 1.64, 1.22 |

Row 7's first run ended after 134 s, having printed only its heading, with seed 5596969211106292823. Its exit status and logs were not kept, so the cause is unknown.
The other two had nine writers. Of their slowest 1% of deliveries, the WAL took 151 and 145 ms, the hold 68 and 38, and 92 and 166 ms were spent outside the nodes' steps.

## `149ca9e0`

The host withheld CPU in the first round.

| | Runs |
|---|---|
| `4cf0f4d` with its own lab: µs; p50; p99; dollars | 81.3, 79.7, 81.2; 93, 96, 93; 154, 157, 152; 2,038, 2,033, 2,046 |
| `149ca9e0`, alternating with it | 53.4, 56.0, 51.2; 130, 132, 130; 184, 185, 181; 2,264, 2,242, 2,206 |
| A lone append; a lone create, ms | 125, 115, 121; 126, 121, 121 |
| 100 batches a second: µs; p50; p99; dollars | 66.1, 70.5, 61.9; 100, 101, 100; 147, 146, 151; 1,333, 1,335, 1,342 |
| Three log buckets, the same | 159, 149, 91.5; 17.9, 16.4, 16.4; 30.1, 24.9, 24.6; 2,759, 2,754, 934 |
| With one down | 139, 132, 82.3; 17.4, 17.0, 17.1; 28.2, 27.8, 28.0; 1,965, 1,966, 666 |
| The latest chats: warm; cold, ms | 10.4, 6.9, 6.2; 159, 148, 141 |
| The last values: warm; cold, ms | 2,464, 2,841, 2,343; 3,617, 3,498, 3,085 |
| A warm state after 100 updates; after all, ms | 5.08, 4.93, 4.96; 5.34, 5.05, 4.85 |
| A cold one | 154, 144, 183; 181, 221, 151 |
| Live views: p99; cores while idle; bytes | 39.6, 40.2, 38.9; 0.211, 0.071, 0.043; 3,909, 3,701, 3,594 |
| A hot stream on one thread; on four | 320,171, 300,032, 321,195; 476,501, 418,413, 425,951 |
| An append to a cold stream, µs | 30.3, 32.8, 27.4 |
| Fan-out, ms | 40.3, 36.3, 37.6 |
| A waiting reader: HTTP/2; HTTP/1.1, bytes | 3,353, 3,305, 3,242; 3,913, 3,961, 3,527 |
| Warm replay: at the owner; relayed, GB/s | 4.33, 4.74, 4.84; 1.19, 1.05, 1.07 |

The log buckets' runs had four cores for everything. Their bills suggest three writers in the first two runs, and one in the third. The idle views' cores are a difference of two loads.

## Earlier figures

The page had these figures until then. "Before" is 0.2.0, `67822936`, and [its runs](benchmark-runs.md#version-020-against-67822936) are in the journal.
The clients' CPU, one thread, the optimised build, `third-lost`, `slow-node` and `many-nodes` have not been measured again.

### Latency and cost

The usual load is 3,125 single appends a second and 3,750 tails for each node: `bench steady --warm-up 30s --duration 15s -- --threads 2`. The commit is `bd2d0362`, whose defaults are today's `--min-writers 3 --log-puts-per-s 50`.
[The cost table](../../docs/operating.md#cost) has the bills of the default flags.

| | Measured | Before | Target |
|---|---|---|---|
| From append to delivery: p50 | 124 to **126** ms | 201 to 203 | 125 |
| p99 | 176 to 180 ms | 270 to 275 | 1.2 times a bare PUT's |
| PUTs; GETs a second | 154; 18 | 240; 305 | One request for each of 150 batches |
| Cost | $2,030 | $3,430 | $2,100 |
| Cost in a writer's first half minute, with `--warm-up 5s --duration 10s` | **$4,010** | $3,410 | |
| With `--log-stores 3`, whose buckets take 5 ms: p99 | 23 to **36** ms | 42 to 44 | 25 |
| Their cost | $2,750 | $10,670 | $3,000 |

These are of `cf4cbb74`:

| | Measured | Before | Command |
|---|---|---|---|
| p99 with one of three log buckets down | 27 to 28 ms | 57 to 121 | Add `--log-stores 3 --log-bucket-fault down` |
| p99; cost with twice the batches | 141 to 145 ms; $3,980 | 248 to 258; $6,130 | End with `--log-puts-per-s 100` |
| A lone append on an idle cluster, p50 | 117 to 120 ms | 209 to 216 | `bench steady --rate 1 --streams 10 --tailers 10 --workers 1 --duration 120s -- --threads 2` |
| A lone create, p50 | 112 to 122 ms | 214 to 219 | `bench creates --rate 1 --streams 10 --workers 1 --duration 120s -- --threads 2` |

### CPU and throughput

| | Measured | Before | Target | Commit |
|---|---|---|---|---|
| 1. The nodes' CPU for a batched append and its delivery | **16.0 to 21.1 µs, or 1.05 of 0.3.0's** | 0.3.0: 15.2 to 20.3 | 0.6 of 0.3.0's | `36fcecf3` |
| For a create | **10.1 to 12.1 µs** | 0.3.0: 9.9 to 12.4 | About 5 µs | |
| That load's p99; cost | 188 to 197 ms; $2,840 | 0.3.0: 188 to 193; $2,810 | | |
| 2. For a single HTTP/2 append with an SSE reader | **45 to 57 µs, or 0.50 to 0.55 of 0.3.0's** | 0.3.0: 87 to 103 | Half of 0.3.0's | `36fcecf3` |
| With long-polls | **77 to 96 µs, or 0.57 to 0.62** | 0.3.0: 134 to 153 | 0.55 of that | |
| Over HTTP/1.1, at half the rate | **85 to 110 µs, or 0.56 to 0.70** | 0.3.0: 131 to 177 | 0.65 of that | |
| With TLS, 1,000 tokens, and ten requests on a connection | 85 to 102 µs, or 0.59 in the one run in which 0.3.0 kept up | 0.3.0: 144 | 0.7 of that | |
| The released build, which `scripts/optimise` makes: rows 1 and 2, at lower rates on a busy machine | 0.76 to 0.80 of these | | | |
| 3. For an append to a cold stream | **32 to 37 µs** | 64 to 68 | A third of before | `cf4cbb74` |
| 4. The most that one node of 16 threads delivers; p99. Two runs | 1.2 to 1.4 million a second; **1.4 to 1.5 s** | | A million; 250 ms | `bd2d0362` |
| 5. On one thread. One run | 169,000, so 16 give **7 to 8.5 times** that | | 12 times | `cc55006d` |
| 6. One hot stream, on one thread; on four. One run | 334,000; 449,000 a second | 19,000; 2,900 | No slower on four | `cc55006d` |
| 7. 250,000 single appends a second and 300,000 tails, with nine nodes and the generator on one machine. Three runs: p99; requests | **480 ms and 10 s, and one did not end in 200 s; $7,900 to $8,900** | | p99 of 200 ms; $5,500 | `aaa4070e` |
| 75% of its appends, tails and streams: p99; cost. Two runs | **225 to 240 ms; $10,200 to $10,700** | | | `36fcecf3` |
| 8. Records for a second of a client's CPU: TypeScript | **30,000 to 36,000** | 17,000 to 18,000 | Twice before | `cf4cbb74` |
| Python with asyncio; without | **13,500 to 15,700; 7,900 to 9,700** | 6,100; 5,200 | Three times before | |

1. `bench delivered --tenants 1 --rate 250000 --streams 1000000 --warm-up 15s --duration 25s -- --threads 4 --min-writers 3 --log-puts-per-s 50`
2. `bench steady --rate 30000 --streams 50000 --tailers 50000 --sse-percent 100 --zipf 0.6 --tenants 1 --warm-up 25s --duration 12s -- --threads 2 --min-writers 3 --log-puts-per-s 50`.
   Long-polls take `--sse-percent 0`, and HTTP/1.1 takes `--http 1.1 --rate 15000 --streams 8000 --tailers 8000`. [Here is the command for TLS](../decisions/whose-http2.md#the-options). 0.3.0 takes no `--min-writers`.
   The higher figures of rows 1 and 2 are from [runs on a crowded host](../decisions/gathering.md#against-030). [The journal](../decisions/the-backlog.md#measurements) has the throughput in an overload.
3. `bench delivered --nodes 1 --tenants 1 --tailed-percent 0 --streams 1000000 --rate 25000 --in-turn --rest 15s -- --threads 4 --idle-after 5s --memory 8GiB`
4. `bench delivered --nodes 1 --tenants 1 --streams 1000000 --duration 120s --producers 16 --in-flight 400000 -- --threads 16 --memory 64GiB`. With 32 GiB, the million tails never all open.
5. `bench delivered --nodes 1 --tenants 1 --streams 1000000 --duration 120s -- --threads 1 --memory 64GiB`
6. `bench delivered --nodes 1 --tenants 1 --streams 1 --latency zero --in-flight 60000 --warm-up 1s --duration 3s -- --threads 1`, or `4`
7. `bench steady --nodes 9 --tenants 4 --rate 250000 --tailers 300000 --streams 2000000 --zipf 0.6 --sizes mixed --workers 10 --warm-up 30s --duration 15s -- --threads 4 --memory 10GiB`
8. Not the lab, but `node testing/clients/bench.js cpu`: the figures for known streams, at the higher rates.

### Large records and reading

These are of `b87afa50`, in turns with 0.3.0 under the same load generator. They ran side by side, with nine cores for each of the last two commands, which its nodes, store and load shared.

| | Measured | 0.3.0 | Target | Command |
|---|---|---|---|---|
| A cold read of ten turns in ten runs, p50 | 150 to 152 ms | 364 to 374 | 200 | `bench first-screen read --users 4000 --samples 60 --idle-after 2s` |
| A cold listing of 20 streams at 100 a second, p50. The cache fills meanwhile. | 140 to 146 ms | 654 to 752 | 150 | `bench first-screen list --rate 100 --samples 500 --idle-after 2s` |
| A cold replay of 1 GB | **394 to 440 MB/s** | 186 to 192 | 2.3 times | `bench replay --producers 100 --samples 10 --idle-after 2s` |
| Records of 1 MB beyond one node's capacity | **349 to 374 MB/s** | 245 to 346 | 3 times | `bench large --cores 0 --bandwidth-mb-s 80 --rate-mb-s 1000 --duration 10s --streams 16 --record-size 1MB -- --threads 4` |
| Small appends' p99 beside 300 MB/s; the failover then | **367 to 839 ms; 5.3 to 6.2 s** | 805 to 1,463; 6.6 to 8.3 | 350; 2 | `bench large-failover --cores 0 --bandwidth-mb-s 80 --rate-mb-s 300 --duration 12s -- --threads 4` |

| | Measured | Before | Commit | Command |
|---|---|---|---|---|
| Warm replay of 64 KB records: at the owner; relayed | 4.0 to 4.3; 1.0 GB/s | 4.2 to 5.1; 0.9 | `cf4cbb74` | `bench warm-replay --nodes 2 --memory 8GiB --idle-after 2s --duration 1s --readers 4` |
| From the first to the last of a stream's 10,000 readers, p50 | **52 to 63 ms** | 46 to 50 | `cf4cbb74` | `bench fanout --nodes 1 --warm-up 1s --duration 8s -- --threads 4` |
| A waiting SSE reader: HTTP/2; HTTP/1.1 | 3.4 KB; up to 6.4 | 3.9; up to 6.5 | `cf4cbb74` | `bench fanout --nodes 1 --tenants 1 --http 2 --sse-percent 100 --readers 16000 --rate 10 --tailers 0 --streams 10 --warm-up 2s --duration 1s -- --threads 4 --memory 8GiB`, or `--http 1.1` |

### Views

The nodes and the generator shared three cores of a busy machine.

| | Measured | Target | Commit |
|---|---|---|---|
| 1. The latest 50 of 2,000 chats: warm; cold | 6 to 10; 154 to 192 ms | 30; 400 | `b87afa50` |
| The last values of 100,000 devices: warm; cold | 2.9 to **3.03; 3.5 to 3.9 s** | 3 | |
| A state after 100 updates; after 100,000. Warm, and then cold | 5.4; 5.4 ms. 104 to 201; 170 to 209 | The same | |
| 2. From an acknowledgement to a live view, p99. Four runs | 41 to 55 ms | 100 | `0fce8918` |
| 100,000 idle live views, 100 on a connection: CPU; memory for each | **0.31 to 0.36 core**, and once 0.05; 3.5 to 3.9 KB | 0.2; 4 | |

1. `bench views --idle-after 3s -- --threads 2`
2. `bench live-views --tokens --rate 10000 --warm-up 3s --duration 15s -- --threads 2 --memory 4GiB`

### Failures

These are the longest that any stream was away, in seconds, in [the scenarios at peak load](../../docs/peak-load.md). Targets are for clients of nodes that are well. The Rust client talks to every node.

`chaos failure-at-peak --variant busy`, at `bd2d0362`, the worst of three runs:

| | At well nodes | At the hurt node | The Rust client | Before, for all clients | Target |
|---|---|---|---|---|---|
| `kill -9` | **1.8** | 1.8 | 2.0 | 2.7 | 1 |
| A pause | 2.4 | 3.0 | 2.9 | 4.9 | 2.5 |
| A cut | 2.5 | **9.9** | 3.0 | 9.5 | 2.5 |

**The scenario fails its limit of 4 s,** because appends that the cut node had relayed must wait out their leases. No healthy node was sealed. The planned moves afterwards took up to **1.26 s**, against a target of 1.2.
At 65% of their CPU the six nodes took **16,000 to 19,000** appends a second, and before 21,000 to 23,000.
Today's nodes take 43,000 to 64,000 at that share of their CPU. In [two such runs](../decisions/the-backlog.md#measurements), a kill cost **2.2 to 3.6 s** at well nodes, a pause **4.9 to 5.6,** and a cut **4.8 to 5.5.**

Single runs at `cc55006d`:

| `chaos` | At well nodes | The Rust client | Target |
|---|---|---|---|
| `failure-at-peak --variant third-lost` | 1.6 | 1.7 | 5 |
| `failure-at-peak --variant slow-node` | p99 of 1.05 times the quiet one | | 1.5 times |

`chaos many-nodes --nodes 42 --idle-streams-per-node 100000`, in single runs on a virtual machine of 32 cores, at about `e739a4de`. **Such machines could not carry its usual 80 nodes even without a fault.**

| Variant | The longest away | The scenario |
|---|---|---|
| `zone-lost` | 4.2 at well nodes, and 5.1 in the Rust client | Passes |
| `database-away` | 1.2 | Passes |
| `restart-all`, from the first of the starts, which take 4 s | 14.4 | **Fails:** a tail was 5.7 s late, where 2 are allowed ([why](../bugs/bug-394-restart-of-eighty-nodes.md)) |
