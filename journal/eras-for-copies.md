# Eras for copies

**The problem** is what was left of [bugs 208](bug-208-positions-in-a-copied-folder.md) and [273](bug-273-offsets-after-a-whole-restore.md). Only a whole restore began an era. After `adopt-copy`, a rebuild from a copy, or a start
on a copied folder, a reader with one of the original's later offsets skipped the copy's records. Some of those copies accepted its feed positions too.

An era needs two things: a command log that goes on at a far position, and a row for each stream that says where it ended in the old era. These options were weighed on paper:

| Option | What stands against it |
|---|---|
| `adopt-copy` ends with a rebuild | It would go by the markers, of which a running cluster's copy is no snapshot, and would forget heartbeats, purges and stopped shards. A starting node cannot do it. |
| The era is a field of the map | Whoever has a stream's epoch knows its era, and clients rely on that. |
| The command writes the rows | It would have to recover the WALs first, and one with a gap waits for an operator. |
| **The claimant makes the log skip, and each shard's next owner writes the rows before it serves** | Chosen. Owners already do that after an accepted loss. |

The skip is one new call of the database, which keeps its epochs and tables. It comes after the check against the markers, which any skipped log would pass, and before the claim is recorded, so a killed command can be run again.
A rebuild writes the rows itself, for each root of an earlier era. So it also makes up for an owner that did not get so far.

| A copy is told | By |
|---|---|
| At `adopt-copy` | The operator |
| At a start on a folder with both stores | The SQLite file's time of creation |
| At `rebuild` | Another name of the bucket, or another time of its directory's creation, which markers now record |
| At `adopt-database` | That time of the directory. The database's own says nothing, since it is adopted for being a copy. |

A copy with log buckets must keep its life, by which it finds its WALs. So feeds and subscriptions now go by the life together with the era.

**The cost** is one scan of the heads before a copy's shards are served, two shards at a time on each node. A move to another bucket pays it too, since that looks like a copy. It was not timed on a large cluster.

**What failed.** A trial on real processes still got the later offsets past `rebuild` and `adopt-database`. The directory's time was read before a first start had made the directory. It is now read at its first use.

**What nearly failed,** by reading:

- A node refuses log buckets that have an epoch beyond its log's end. After the skip none is, so it also refuses those in the skipped range.
- Folders are copied far more often than clusters are restored, and a chain of 64 would have taken epochs beyond 2^53. The steps now shrink as the eras run out.
- A row that is written beside a damaged run could contradict that run once it is restored. A stream in doubt gets no row, and refuses all offsets of the old era.

**The tests** are in `crates/node/tests/cluster/eras.rs`.

## What is left

- A copy that has all of the original's names and lineages: a snapshot of a volume, a bucket that is put back under its own name, or a directory from before its lineage was recorded.
- A stream keeps its ends of the last 128 eras, and refuses older offsets.
- Two copies of one original get the same era once in 4,096 times, and then accept each other's offsets. That chance doubles with every 22 copies in a chain.
