# Many cold reads at once

**Status:** in use.

After a failover every client reconnects, and asks its stream's new owner for a few records that are only in the runs.

## The problem

`cargo run --profile sim -p freshet-sim -- --suite mass --seeds 16` failed 8 seeds. In their last step one node of 64 MiB
replaces 30, and 3,000 cold streams must be read back within 10 s. The node had its shards after 3.5 s. Then it served about
220 reads a second, and the rest timed out while they waited for memory.

A trace of seed 1 showed why:

| | |
|---|---|
| The records that one read returns | 6.6 KB |
| The blocks that hold them, which it shares with other streams | 3.5 blocks, 120 KB |
| The memory for blocks that reads wait for | 2 MB, so 17 reads at a time |
| The block cache | 3.3 MB |
| All the different blocks of the 2,616 reads in the trace | 642 blocks, 19 MB |

Each read reserved its blocks for itself, and reads were served in the order of their arrival. So the 14 reads that wanted a
block, on average, came at different times, and the cache had usually lost the block in between. They reserved 314 MB to get 19.

## The options

Only the last was built. The others were ruled out by the figures above.

| Option | Why not |
|---|---|
| Charge nothing for a block that is cached or on its way | The cache holds a sixth of the blocks, and 17 reads among 128 shards seldom meet. |
| Charge the compressed size | It is 2.7 times smaller, but a block is decompressed as it arrives, so the bound would be false. |
| Smaller blocks | They compress worse for everyone, and most of these blocks are whole small tables anyway. |
| Reserve each block separately, and share those reservations | A read would hold some blocks while it waits for others, which can deadlock. |
| **Group the waiting reads by their first block** | Chosen. |

Streams that share a block are neighbours by name, so they share most of their blocks in the other runs too. A group asks for its
first read's blocks and 256 KiB more, takes in later reads for as long as it waits and their blocks fit, and returns the unused part
when its turn comes. So the bound on memory is as strict as before. A group has the reads of one tenant and one class only, so
nobody gains a place in the queue at another tenant's expense. A node with memory to spare forms no groups.

A read that finds all of its blocks in the cache now takes no turn at all. It used to queue behind the cold ones.

## The result

Only half of the seeds draw that last step. With it forced on all 16, all pass, and the read-back takes 3.9 to 6.0 s, which includes
the wait for the shards.

Reads that share no blocks gain nothing. They are still limited to 3% of `--memory` for each round trip to the store.

## Tens of thousands at once

Reads now [take turns](#turns). The reading back of `chaos bursts` got thousands of 503s with [the backlog](the-backlog.md#measurements), and none with 0.3.0, so we took it for a regression of the door.
We also believed that it sent 4,000 reads at once. It sends 2,048 for each worker of each of its two loads, which is 32,768 with eight workers.

At `7d013da9` the scenario got 62,552 of them, at a capacity of 91,000 appends a second. 0.3.0 then got 2,023, at 45,000. The scenario stores more on a faster node, so those two do not compare.
This stores the same 3.2 million records with either version, and then reads back 512 streams at once for each worker:

```sh
freshet-lab up --nodes 1 --state state.json -- --threads=1 --memory=1500MiB &
freshet-lab bench steady --state state.json --streams 150000 --rate 45000 --zipf 0 --tailers 0 \
    --clients batching --workers 64 --warm-up 1s --duration 70s
```

Each pair ran side by side, on four cores each of a busy machine. No answer was wrong.

| | Reads at once | Answers of 503 | Reads served a second, in the worst 2 s |
|---|---|---|---|
| 0.3.0 | 32,768 | 21,052; 27,797; 17,409 | 1,400; 1,200; 2,900 |
| `7d013da9` | 32,768 | **57,509; 76,938; 20,278** | 830; 170; 2,100 |
| `7d013da9`, once, on three cores | 4,096 | 0 | 4,400 |

With 4 GiB and 2.8 million records, neither version refused any of 32,768 at once. The reading back then took about 16 s, against 0.3.0's 22.

**So both versions collapse, and the new one did so further in each pair.** The number of reads at once decides it, and the memory.

- The time goes in `store`, which grows steadily to 8 s. A refusal shows it as `relay` only because no answer has brought the owner's timings.
- The door's window is not involved, since catch-up reads do not take a place in it. No read in these pairs was refused for memory.
- These pairs never counted the store as congested. In `bursts` the nodes' cores were full, and the profile was flat but for 14% of decompression.
- Compactions come due during the reading back, and end within it. Reads were still refused for 4 to 10 s after each shard was down to one run, so the debt is not the whole cause.

**What we read in the code, and did not test.** Nothing bounds the reads that an owner has begun. Each waits up to 8 s for a turn to search directories, and up to 8 s again for memory,
and `read_runs` never asks whether its caller still waits. So the node fetches and decompresses blocks for reads that have been refused, while their retries queue behind them.
In `bursts`, 0.3.0's sampled reads spent up to 7 s in `queue`, where no deadline runs out, and the new ones under 4 s. Our guess is that its dearer requests shielded its owners.

## Turns

**Our guess, that a deadline and a bound would do, was wrong.** We tried each with the command above, one run each, on a machine with a load average of 120 to 160.
Only the runs of one group ran side by side, and one variant gave 26,467 and 135,533 in two groups. So only large differences within a group mean anything.

| Group | Variant | Answers of 503 | GETs a second, late in the run |
|---|---|---|---|
| 1 | 0.3.0; `d9c80115` | 66,813; 142,117 | 240 to 400; 330 to 620 |
| 2, disturbed by a stall of the machine | 2,048 or 512 reads at once, in their order of arrival | 170,824; 163,403 | 900 to 1,700; 800 to 1,500 |
| 3 | One deadline of 9.5 s for the whole read | 160,405 | 270 to 480 |
| 3 | That, and no swaths or histories while reads wait for memory | 87,054 | 220 to 410 |
| 3 | **2,048 at once, shard by shard, with no swaths or histories** | 26,467 | 330 to 770 |
| 4 | The same again | 135,533 | 280 to 1,100 |
| 4 | The same with histories; with swaths too | 229,004; 216,775 | Up to 1,900 with both |

- **A bound alone triples the GETs.** The long queue for memory is what lets neighbours share a block. Serving the waiting reads shard by shard gives that sharing back, through the cache.
- **Histories evicted the blocks.** Each replay left one, and they may take three quarters of the cache. A read that has queued now leaves none.
- **Compactions wasted up to 1,300 reads a second.** A read waited with its old runs, which had left the cache and the store by its turn. It is now decided again first, and keeps its place.
- **In group 4, some seconds served almost nothing.** The door's queue took 2 s, which the owner cannot see, so each turn went to a read that had waited 8 s and was dead. A read that has waited 6 s now goes behind all others. That change was not measured alone.
- Swaths made no difference that these runs could show. They stop while all turns are taken, since they were most of the bytes that were fetched.

A read that hangs gives up its turn after 2 s, so an outage of the store holds up reads of cached records for about that long, unless over 1,000 cold reads arrive each second. Tails and reads of histories take no turn.

The result, in pairs side by side on three cores each. No answer was wrong.

| Load average | Answers of 503: 0.3.0 | `3c382d9e` | Reads served a second in the worst 4 s: 0.3.0 | `3c382d9e` |
|---|---|---|---|---|
| About 200 | 58,325 | 58,952 | 910 | **550** |
| Not noted | 47,471 | 1,188 | 1,300 | 4,300 |
| About 50 | 23,150 | 259 | 2,100 | 5,300 |

**What is left.** 32,768 reads in 8 s need 4,100 a second, so a thread that gets less CPU must refuse some. In the first pair the door's queue also made the clients' probes time out, and they broke 23,695 requests off.
An owner does not learn of that, and still serves those reads. 0.3.0's clients broke none off. No test covers the second decision after a compaction: only these runs have checked its answers.
