# Cold appends and creates

**Status:** in use.

## The problem

Most appends of devices are to streams that are not in memory, and each cost four times a warm one. The time went to decompressing a block for each lookup, decoding its
rows from the first on, and asking the cache for every run's index. The aims were a third of a cold append's cost, and 0.4 of a create's.

With its block cached, a lookup must miss the processor's cache about ten times: in the filters, the index and the block. That took 1 to 2 µs.

## The steps

`freshet-lab bench delivered --nodes 1 --tenants 1 --tailed-percent 0 --streams 500000 --rate 40000 --in-turn --rest 15s -- --threads 4 --idle-after 5s`, on a busy machine.
These are single runs, and the first row's node took only 27,000 a second. The later rows include the batches and lanes of the owner.

| | µs for a cold append |
|---|---|
| `f98561df` | 58 |
| Blocks that are searched in place, [whole heads](whole-heads.md), and a link from each run to its index | 43 |
| A block is cached once it is opened twice, and a batch's cold streams are loaded 16 at a time | 21 |
| The same with directories that are not compressed, which was dropped | 20 |

In the second row, decompressing took 17 µs. So the cache gave most of the last step, and loading together about 5 µs.

At `--rate 25000`, side by side, three runs each:

| µs | `67822936` | Now | Ratio | Aim |
|---|---|---|---|---|
| A cold append | 56.9, 56.0, 58.6 | 24.3, 25.9, 25.2 | **0.44** | 0.33 |
| A create | 13.6, 14.9, 16.4 | 8.4, 9.9, 9.6 | **0.64** | 0.4 |

Each stream has only one or two rows there. With the four of `cargo bench -p freshet-storage`, the lookup alone fell from 37.0, 40.3 and 39.9 µs to 4.0, 4.5 and 3.7.
Asking the filters about an unused name fell from 0.63, 0.96 and 0.71 µs to 0.50, 0.51 and 0.35. So little of a create is left in the runs' reader: it now costs about what a warm append does.

## The block

Rows stay whole keys and varints, with the offset of every eighth, so a block is searched as it lies. Values that many rows share, such as settings, a gateway's producer ID and
the place of a record block, are in a pool. A block is filled by what its rows would take unshared, so it has about as many rows as before, and an index as many keys.
Keys have no shared prefixes: zstd removes those in the bucket, and rows can then be borrowed.

## What was tried

- **Deciding a cold append at once if its block is cached** would save the second pass over the filters and the queue. But a tenant's flood of cold streams would then go ahead of another's, so it was not built.
- **Caching opened blocks only for tables of whole heads** missed the tables of creations. Caching all of them had [failed before](../bugs/bug-53-scattered-names.md).
