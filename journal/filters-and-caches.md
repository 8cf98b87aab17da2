# Filters and caches (bug 263)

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
