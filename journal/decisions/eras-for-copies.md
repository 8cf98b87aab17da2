# Eras for copies

**Status:** in use.

**The problem** is what was left of [bugs 208](../bugs/bug-208-positions-in-a-copied-folder.md) and [273](../bugs/bug-273-offsets-after-a-whole-restore.md). Only a whole restore began an era. After `adopt-copy`, a rebuild from a copy, or a start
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

**The cost** is one scan of the heads before a copy's shards are served, two shards at a time on each node. A move to another bucket pays it too, since that looks like a copy.

**What failed.** A trial on real processes still got the later offsets past `rebuild` and `adopt-database`. The directory's time was read before a first start had made the directory. It is now read at its first use.

**What nearly failed,** by reading:

- A node refuses log buckets that have an epoch beyond its log's end. After the skip none is, so it also refuses those in the skipped range.
- Folders are copied far more often than clusters are restored, and a chain of 64 would have taken epochs beyond 2^53. The steps now shrink as the eras run out.
- A row that is written beside a damaged run could contradict that run once it is restored. A stream in doubt gets no row, and refuses all offsets of the old era.

**The tests** are in `crates/node/tests/cluster/eras.rs`.

## An independent check

Real clusters were killed and copied 21 times, in chains of up to nine, as folders and as buckets with PostgreSQL. Two of the four chains began at `67822936`.
The copies were adopted, rebuilt, restored or simply started, with 33 kills of those commands and first starts. All 34,908 reads from shared or own offsets were right, and all 13,696 from later offsets got 404.
The later offsets of `67822936` itself were accepted, and are not in those counts. Log buckets, subscriptions and damaged runs were not tried.

| One new node of two threads, in one run each at a load average of 120 to 155 | All shards served after | CPU | Most memory | Runs |
|---|---|---|---|---|
| 4 million streams, the original | 1.7 s | 0.4 s | 134 MiB | 198 MiB |
| Its copy | 22 s | 9.8 s | 180 MiB | 340 MiB |
| 16 million streams, the original | 2.2 s | 0.7 s | 204 MiB | 721 MiB |
| Its copy | 70 s | 50 s | 266 MiB | 1,286 MiB |

Two nodes that joined the last one after 6 s took over none of the work.

## What is left

- The scan takes about 3 µs of CPU for each stream, so 100 minutes for two billion. Nothing reports that it is running, and it is committed only after each 32 shards.
- The offsets of `67822936` have no tag, so every copy accepts them.
- A copy that has all of the original's names and lineages: a snapshot of a volume, a bucket that is put back [without its first claim being written again](../bugs/bug-208-positions-in-a-copied-folder.md), or a directory from before its lineage was recorded.
- A stream keeps its ends of the last 128 eras, and refuses older offsets.
- The hash that makes a tag XORs the stream's age in eras with both halves of its ID. So the ID of node 4 and serial 1 has, two eras later, the tag of node 6 and serial 3. The model of histories, whose serials began at 1, met that in 8 of 400 runs.
  Real serials begin at a random 32-bit number in each node epoch, so two given streams of different epochs collide about once in a billion times. The function is frozen, and the model now spaces its serials by epoch. It then passed 1,376 runs.
- Two copies of one original get the same era once in 4,096 times, and then accept each other's offsets. That chance doubles with every 22 copies in a chain.
