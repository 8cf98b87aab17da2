# An eighth of two billion streams

## The problem

The target is a large consumer assistant: 2 billion streams, 2 million tailers, and 30,000 creates, 30,000 replays and 2 million appends
a second. No benchmark had all of these at once. `freshet-lab bench target` does. [The benchmarks](../../docs/benchmarks.md#two-billion-streams)
have its commands and its current figures. **An eighth of the target does not hold on 16 cores.** [48 cores carry it](the-target-on-many-machines.md).

## What the workload assumes

The target gives only rates. The rest are our choices, and the figures depend on them.

| | Choice | Why it matters |
|---|---|---|
| Sessions | 8 turns on average, 15 s apart | One replay in eight may be cold. So a mean of 0.25 GETs needs a cold replay of 2, and no other miss. |
| Histories | 90 to 270 messages, seeded in 12 bursts over the whole seeding | The more streams are seeded, the more runs a history lies in. |
| Answers | 10 to 110 appends, 50 to 150 ms apart | They are 1.8 of the 2 million appends, and a tenth of the tailers. |
| Devices | 162,000 appends a second to tailed ones, and 8,000 to idle ones | Each of the latter costs a GET, which is $8,300 a month at the target. |
| Listings; deletions | 1,000; 300 a second | A user has 2 to 32 chats. |

## The generator

Each thread has its own streams, connections and clock, as in [the older load](../decisions/load-generator.md), whose records, checks and stock
requests it uses. Its batch calls are its own. Those of `bench delivered` tie each stream to one node for the whole run, and so
can neither follow a failover nor add streams. At an eighth it takes 3.7 cores, a third of what the nodes do, and its threads wake 2.4 ms late at p99.

**It first collapsed by its own fault.** After a refusal it went on sending the stream's later appends, which all found a gap, waited 2 s at the owner
and were sent again: 1.6 million retries in two minutes. It now holds them back while an earlier append has failed.
Unlike the Rust producer, it does not coalesce records or shrink its window, so it is harder on a node that is behind.

## Seeding

| Option | 250 million streams | |
|---|---|---|
| Write tables and manifests directly | Not built | It would depend on every format, and would invent a state of the runs. |
| Batch calls, to nodes on 16 cores | About 10 minutes | We had expected 3, from the 9 µs that a create costs among 2 million streams. With the histories it was 27 µs. A sixth of a create is asking the runs' filters. |
| **The same on all 32 cores, and then a restart on 16** | 298 s; 423 s on a busy host | Chosen. |

The result is real, but young: about 1,700 runs, where days of compaction would have left fewer, and would have packed the histories.

## The store

`--dir` keeps large objects in files. To span machines, each key goes to one of several stores by its hash. A node knows only one endpoint, so a *front*
beside it passes requests on. Letting the stores forward to each other would have sent most bytes over the network twice.
Neither has been measured under load. In memory, the store took at most 2.5 cores, for 19,000 GETs a second, and a bare PUT's p99 stayed at 153 ms or less.

## The runs

Four nodes of four cores, on a machine of 32. One run each.

| Streams | Replays | Nodes | Delivery p99 | Nodes' cores | Read from the store | |
|---|---|---|---|---|---|---|
| 25 million | A tenth | 8 GiB, before packs and histories | 528 ms; 178 to 957 in each 20 s | 11.6 | 37 MB/s | The worst 20 s had 33 compactions due. A kill cost 4.1 s. |
| 250 million | All, from the first second | 8 GiB | 25 s | 15.0 | 1,777 MB/s | 55 of 3,750 replays a second were answered. |
| 250 million | All, rising over 45 s | 16 GiB, with the three changes below | 19 s | 13.2 | 85 MB/s | Up to 3,500 replays a second were answered. The host withheld 2,343 CPU-seconds. |

The last run ended when a tail found its answer's stream gone. Deliveries were then 74 s behind, and a tenth of the answers had a TTL of a minute. So the
stream had probably expired before its tail was served, which [the rules allow](../decisions/ttl-and-tails.md#under-overload). The error now gives the TTL and the tail's lag.
Four smaller overloads, with waits of up to 56 s and that TTL or one of an hour, lost no stream.

## Why replays collapsed

1. **Cold replays evicted the histories.** A history takes about 15 KB, and a cold replay puts about 400 KB of blocks through the same cache. No history lasted until its
   next turn, so every replay was cold. Histories now have a cache of their own, with up to three quarters of the blocks' memory.
2. **Queued GETs counted as a reason to fetch whole segments,** of 256 KiB each. Segments now have a budget.
3. **Reads searched their directories without any bound,** and then timed out in the queue for their records. Now 384 directories are fetched at once, and other reads wait before they cost a GET.

On one node with 25 million streams and 900 replays a second (`--scale 0.03 --streams 25000000 --nodes 1 -- --threads 6 --memory 6GiB`), all GETs fell from about 8,500 a second
to 1,500. That compares all three changes and the gradual start with none of them. They were not measured one by one.

## What is left

- **The nodes have no CPU to spare.** The profile is flat: compaction has 19%, the store's threads 11%, and decompression is the largest function.
- **A cold history costs two GETs for each run that it lies in,** until those runs have been [gathered](../decisions/gathering-runs.md).
- **A cluster that had fallen behind did not catch up** within any of these runs, although its use of the CPU fell. [One cause](../bugs/pacing-that-never-ended.md) has been removed since.
- At a tenth of the replays the store took 255 MB/s, for about 20 MB/s of compressed records.
- **In a deep overload, batch appends lose more than replays do.** [One cause](../bugs/starved-uploads.md) has been removed.

## What cold requests cost

Before [runs were gathered](../decisions/gathering-runs.md), on one machine:

    freshet-lab bench target --scale 0.125 --nodes 4 --cores 4 --workers 8 --steps seed,costs,load \
      --duration 20m --line-every 30s --kill-after 10m -- --memory 16GiB

The step `costs` replaces every node, and then sends each kind of cold request alone, 1,000 a second. These are single runs with `--cost-duration 4s`, **of different commits**.
The smaller is from before packs, and had 8 GiB for each node. The larger had a busy host.

| | Target | `--streams 25000000` | 250 million |
|---|---|---|---|
| A create: GETs; p99 | 0.05 | 0.02; 183 ms | 0.01; 186 ms |
| A cold append | A quarter more | 0.36; 297 ms | **0.98**; 313 ms |
| A cold replay | 2 | **3.6**; 295 ms | **23; 561 ms** |
| A listing of one user's 11 chats | 500 ms | 7.9; 231 ms | 9.7; 165 ms |
| A node's start: until it is ready; read from the store | A quarter more | 1.0 s; 158 MB | 0.95 s; **345 MB** |
