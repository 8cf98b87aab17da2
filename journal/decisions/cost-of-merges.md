# The cost of checkpoints and merges

**Status:** in use.

## The problem

With a million streams, nearly every append is a row of its own in a checkpoint. Checkpoints and compaction cost 8 µs for it, and one thread built a whole checkpoint. The aim was 1.5 µs.

## The limit

`cargo bench -p freshet-storage` appends 8 million records of 100 bytes to a million streams, so each passes a checkpoint and one merge. In its profile zstd takes 1.9 µs: 0.8 in the checkpoint, and 1.1
in the merge. Each further tier adds about 0.8 µs for the records alone. So the aim cannot be met while runs are compressed. **It is missed.**

## What was done

Three runs each, side by side on a busy machine, without LTO:

| µs for an append | Before | Now, without [whole heads](whole-heads.md) | Now |
|---|---|---|---|
| Checkpoints | 2.73, 2.84, 2.54 | 1.98, 2.05, 1.83 | 2.23, 2.29, 2.06 |
| Compactions | 3.98, 4.05, 3.67 | 2.95, 3.03, 2.75 | 3.07, 3.24, 2.90 |

- A checkpoint builds each shard's table in a task of its own, and takes the hashes from the owner. It sorts by eight bytes of a name at a time, which takes 0.07 µs.
  It touches 64 entries ahead, so that their cache misses overlap.
- A merge keeps its inputs in order, where it used to compare all of them for each stream. It decodes a row only as it takes it, and gathers a stream's extents in one list.
- The futures that wait for the store are boxed. They were being copied for every stream.

The rest is flat. Beside zstd, no function takes over 0.25 µs by itself.

## What was tried

One run each, with 4 million appends, for all blocks:

| zstd's level | Checkpoints, µs | Compactions, µs | Bytes written for an append |
|---|---|---|---|
| **1** | 2.32 | 2.97 | 131 |
| -1 | 2.20 | 2.81 | 155 |
| -5 | 1.91 | 2.67 | 169 |
| None | 1.39 | Not comparable: larger tables are merged at other times | Over twice as many |

Leaving only the directories uncompressed saved 0.5 of 12.1 µs in a whole node. Each of these raises [the write amplification](a-year-of-history.md), which has no room, and
costs CPU again on the network. So level 1 stays.

**Copying blocks in a merge** was dropped on paper. Every input has a few records of nearly every stream, so no block survives whole. Copying them regardless would leave
each stream in 20 blocks, and the next tier's merge would have to read 400 places at once. Streams that fill blocks already leave the runs for objects of their own.

**A wrong guess:** the packed rows and the radix sort alone were expected to halve the cost. They gained nothing until the copies of heads and futures had gone too.

## What is left

A node runs six compactions at once, and only two large ones, since each holds a table in memory. At a million appends a second the first tier needs three cores, and the second more than one.
That has not been run.

[Packs](packs.md) change none of this for streams with a record every few seconds. In a whole node, with 83,000 appends a second to 333,000 streams (`bench delivered --nodes 1`, one run of a minute under `perf`), the threads of
checkpoints and merges took 29% of 12.8 µs for an append. Of those 3.7 µs, zstd took about 1.6, and no other function over 0.3. Only the first tier of merges runs within that minute.
