# Large records

**Status:** in use.

**Problem.** A node ingested only as fast as one PUT, because checkpoints went one at a time as one object. The targets, with
80 MB/s for each request and four cores: 600 MB/s of incompressible records for a minute, and a replay at 300 MB/s. At half
that rate, small appends within 1.25 times their quiet p99, and a failover under 2 s.

    freshet-lab bench large --bandwidth-mb-s 80 --rate-mb-s 620 [--record-size 1MB]
    freshet-lab bench large-failover --bandwidth-mb-s 80 --rate-mb-s 300 --duration 12s

The node has `--memory 8GiB` and asks for tokens, and 64 streams get uneven shares. The first command keeps 37 GB in the
stand-in store's memory. All figures are single runs of release builds without LTO, on a quiet machine unless it says otherwise.

| | Target | Measured |
|---|---|---|
| Ingest for a minute, 64 KB and 1 MB records | 600 MB/s | **505 and 553**, at 4.4 and 4.0 CPU-seconds for a GB |
| Replay straight afterwards, one stream at a time | 300 MB/s | 435 and 456 |
| Small appends' p99 beside 300 MB/s, over quiet | 1.25 | **2.1 to 3.6** |
| Failover at 300 MB/s | 2 s | **2.9, 3.0 and 3.1**; 2.45 with 16 GiB; 1.93 at 150 MB/s; 1.3 at 1 MB/s |

Each byte is written 2.15 times, the WAL included, and 1% are read back. The last change to the lag limit, below, came after these runs.

[Small appends beside them](small-beside-large.md) and [the capacity](large-beyond-capacity.md) have been taken further since.

## What each change bought

Ingest is in MB/s, over 12 s in which 1,500 MB/s of 64 KB records are offered. The time includes the backlog at the end.

| Change | Without | With |
|---|---|---|
| Checkpoints in parts of 4 MiB, and streams with 1 MiB or more straight into stream objects | 97 | 132 (both on a saturated machine) |
| A batch may take its transfer time before it is hedged or counts as lag | 170; 354 | 275; 445 (before and after the next change) |
| A batch is full at 12 MiB, and ten full ones may wait for the writer | 275 | 454 |
| Checkpoints of 128 MiB overlap, in place of one of up to 410 MB at a time | 454 | 445 |
| The largest congestion window is 512 MB, not 128 | 467 | 445 |
| Read-ahead of 128 blocks, not 64: the replay of streams of 240 MB | 273 | 339 |
| A recovery writes checkpoints of 12 MiB in parallel: from the seal to its commit | 2.2 s | 1.6 to 2.1 s, in five runs |

**Parts.** A table can be uploaded only after its stream objects, whose IDs it holds. So a checkpoint with up to 16 MiB of records
makes none, and still takes one round trip. Compaction joined stream objects of up to 4 MiB, which would have copied every part
again. It now joins only those under 1 MiB. With 2,000 streams none is large enough, so compaction does the copying: 464 MB/s,
6.6 CPU-seconds for a GB, and 2.6 bytes written for each.

**Bursts.** The first guess was that the checkpoint was the only bottleneck. But acknowledgements come in clumps, and so do the
appends that they release. A clump filled the open batch's 32 MiB and was refused, and the relay then paused for 100 ms. Cutting
the batch early did not help (266 without, 275 with), since a relay releases calls faster than the writer can cut.

**Overlap and the window** showed no gain, because the lag limit was what held those runs back. They stay on arithmetic, not on a
measurement. A checkpoint alone took 0.25 s and 1.15 ms for each MB, which comes to 570 MB/s at its largest size. Parts of 4 MiB
take 0.14 s on average, so 600 MB/s keeps 85 MB in flight even if they are sent evenly, and they are not.

## Why ingest fell short

The lag limit was on for two thirds of both long runs, although under 1% of batches were cut with a lag over 300 ms. One slow
moment turns it on. It then admits what drained in the last 0.75 s, times the share of the WAL's memory that is free, and stays on
while it is reached. With large batches that is no more than is in flight anyway, so it measured only itself. The one short run in
which it never came on took 624 MB/s, and was held back by the WAL's memory. That run had huge pages, which saved no CPU.

The limit now allows for the transfer time, and a large batch that met no queue counts twice. The second of those has been
measured only on a simulated clock, where work takes no time. There, with 620 MB/s offered for 20 s and the store stalled for one, it
halved the batches that were cut under the limit, from 529, 554 and 562 to 218, 225 and 350.

No function stands out in the profile: copies take 14 to 22%, clearing new pages 2 to 16%, and zstd and the checksums 6 to 8% each.
So incompressible data is still compressed, and the formats are as they were.

## Why small appends are slower, and the failover longer

A small append shares its batch with 6 MB of others' records, which take 75 ms to transfer. That batch is too large to be carried, so
the append also waits for the slowest PUT before it, and for the retry of any that fails. More and smaller batches made it worse,
probably because the window of 32 slots then fills: the p99 was 5.5 times quiet at 100 PUTs a second, and 6.2 at 140 with one batch carried.

A failover has 260 to 300 MB of WAL to recover. It takes 0.2 s to the seal, 0.55 s to the first checkpoint, and 1.4 s more to the commit,
with 82 MB of checkpoints in flight, which is what the recovery's memory allows. The adoption takes 0.3 s, and the first small
appends then wait 0.45 s behind the backlog of large ones.

Later runs, on a machine of 8 cores that the store and the load shared, changed none of this. With `--cores 0` the small appends' p99 was 3.3, 5.3 and 10.3 times
quiet, and a failover took 2.7, 3.0 and 2.9 s. In the first run their median was 226 ms, which is already over the target for the p99, and recovering 271 MB took 1.7 s.
Ingest was 411 and 412 MB/s for 25 s, but that measured the stand-in store: half of all busy time went on clearing its new pages, its PUTs took up to
a second, and the node used 1.4 of its four cores.

**Not built:** separating values from the log, as WiscKey does. A large append would be uploaded first, and decided afterwards, with
only a reference in the WAL. Batches would stay small enough to carry, which is the only way that we see to the target for small appends.
It needs a new WAL format, a second kind of object for recovery, collection and rebuilding, and backpressure of its own.

**Left.** These runs have one tenant. While a second one writes, the first is held to 1 MiB that is not yet durable, to
[protect its neighbour](noisy-neighbours.md).

## Producers that share a window

Once a Rust client's producers shared their calls, `bench large --bandwidth-mb-s 80 --rate-mb-s 300 --duration 20s` wrote 205, 222 and 212 MB/s, where `67822936` wrote 272, 281 and 281.
We first blamed the rings, and then the stand-in store's new pages. But the old client wrote 275 MB/s to the new server.

A call of 1 MiB takes about half a second at that rate, which counts as slow, so each window narrowed to two calls. There were now 16 windows, and not 64.
A narrow window is meant to make calls fuller, which does nothing for those that are full. So those now keep eight in flight.

| For 12 s, in turns, on a crowded machine | MB/s |
|---|---|
| `67822936` | 227, 237, 246 |
| Two calls | 189, 233, 185 |
| Eight calls | 210, 234, 254 |

**That did not close the gap.** On a quiet machine, `bd2d0362` then wrote 213 to 237 MB/s, and `67822936` 253 to 291. The rest was not traced.
