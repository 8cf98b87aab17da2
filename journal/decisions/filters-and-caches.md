# Filters and caches (bug 263)

**Status:** in use.

## The problem

Indexes, with their filters, had 3% of a node's memory, heads 10% and blocks 5%. Once the indexes outgrew their share, a create fetched whole indexes: up to 3 GETs and 150 KB.
The other two shares could be empty meanwhile.

## One budget

The three now share those 18%. Indexes come first, up to two thirds of it. Of the rest, heads are sure of two thirds and blocks of one, and each may use what the other leaves.
The limits are worked out four times a second, in the pass that evicts heads.

One cache with one order of eviction was not built. Heads live in the lanes' tables, under the locks that appends take. And recency is the wrong measure for an index: with creates that are scattered over all tables, any index that is evicted is wanted again at once.

## The width of a filter

A create asks every run of its shard, so the runs' errors add up, while the largest run takes nearly all of the memory. The memory is least if each run errs in proportion to its rows, as in Monkey (Dayan, Athanassoulis and Idreos, 2017).
So a run of under 65,536 rows keeps 16 bits, and each doubling takes one off, down to 10.

By arithmetic, for 2 billion names and 30,000 creates a second, with two runs' worth of errors in each shard:

| Bits in the largest runs | Names in memory | Creates that need a GET | Those GETs, a month | GETs in vain for a listing of 600 shards |
|---|---|---|---|---|
| 16 | 4.5 GB | 0.003% | $1 | 0.02 |
| **10** | 2.8 GB | 0.2% | $61 | 1.2 |
| 8 | 2.3 GB | 0.8% | $240 | 4.7 |
| 6 | 1.7 GB | 3% | $970 | 19 |

Six bits would meet the aim of 0.05 GETs for a create, but would put a GET into the p99. At these prices memory alone is no reason to go below 12. The reason for 10 is that a new owner has to fetch the filters.

The library has filters of 8, 16 and 32 bits. The low bits of its 16 are a filter too, so it still builds them, and only the look-up is written here.

## More streams than memory

Each writer reports how much of its room its indexes fill, and the coordinator keeps enough writers for 60%. That counts rows, so it covers streams that have expired and are not yet dropped.

With [stems](listing-by-stems.md), names such as `users/ID/ID` took 4.9 to 5.5 bytes each in shards of up to 200,000 streams. So four times the room holds fewer than four times as many such streams.

## A new owner

Its indexes were loaded in the class of recoveries, 128 at a time. Large ones fill that class's window several times over, and the reads of the WAL queued behind them. They now have a class of their own.

## Segments behind a queue

Under the target's load with 250 million streams, four nodes read 1.8 GB a second. A [segment](../bugs/bug-53-scattered-names.md) was fetched whenever two of its blocks were on their way, and behind a queue that is true of every segment.
Now 32 lookups earn one segment, and 1,024 segments can be saved up. Together with a cache of their own for histories, that brought the reads to 85 MB a second. The load was still too much for those 16 cores.

## Figures

`freshet-lab bench target --steps seed,costs --streams N --cost-rate 1000`, with four threads a node and a store that takes 30 to 150 ms. One run each, on busy machines.
The last column is from another machine, so its CPU does not compare.

| Streams, and nodes | 2.5 million, 3 of 512 MiB | 25 million, 3 of 1 GiB | 250 million, 4 of 16 GiB |
|---|---|---|---|
| A create: GETs, with some that nodes make for other ends | 0.02 | 0.02 | 0.01 |
| A cold append: GETs; p99 | 0.47; 305 ms | 0.85; 312 ms | 0.98; 313 ms |
| A listing: GETs; p99; CPU | 2.3; 178 ms; 1.7 ms | 7.8; 195 ms; 2.2 ms | 9.7; 165 ms; 4.8 ms |
| A start: until ready; bytes read | 1.15 s; 15 MB | 1.03 s; 58 MB | 0.95 s; 345 MB |

The GETs rise as the caches hold less of the directories, towards one for each stream. **The bytes that a start reads grow with the streams,** since a create without a GET needs every filter.

With 6 million streams on three nodes of 256 MiB, at `--cost-rate 100`, a create read 47 KB and had a p99 of 327 ms in `db75a769`. It now reads 0.16 KB, with a p99 of 199 ms.
