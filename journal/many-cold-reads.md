# Many cold reads at once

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
