# Bug 295: a restored cluster lost whole streams

**How it showed.** The review of `72a49042` found it, with no fault. After the whole restore of a backup that had left out a fork, shards refused saved offsets.
A compaction then lost 713 of 20,000 streams, which began again at 0. `verify` and `backup verify` passed.

**The cause.** The backup deleted such forks in a run of rank `(epoch, u64::MAX)`. The restore ranked its own run one later, which saturated. A manifest joined tables of one rank into one run,
in which each hid the other's rows. A compaction met the names out of order, wrote them so, and kept the rank. Every later move or resume then joined another run.

## The fix

- `Manifest::next_rank` ranks every run that stands for no WAL, and goes into the next epoch if need be. A backup and a restore delete streams in an epoch of their own, by one function.
- A manifest takes joined runs apart, by their writer and time of writing.
- A run whose names are out of order consists of a few *ascents*, in each of which they ascend. The repair is a compaction of the whole shard with a cursor for each ascent, so it needs no sort in memory.
  [`reconcile.rs`](../../crates/storage/src/lsm/scan/reconcile.rs) has the rules for a name whose rows contradict each other. A new owner, a rebuild, a restore and a salvage all run it.
- Any other scan takes names out of order for damage, but for those that only copy or prune a backup's objects. A table's writer and `Manifest::with` assert the order.

Nothing in a manifest or an index shows that a table is out of order, so an owner must read the directories. It does so only in a cluster that has been restored or copied.

| How later owners know that this has been done | |
|---|---|
| They do not | Every failover of such a cluster would read all directories. |
| A field of the table, or a command | A new format, which must wait for the cluster's version |
| **An empty object under `sorted/`** | Built. No release minds it, and its loss costs only another check. |

## What it costs

Counted, and not timed. Every scan compares each name with the one before. In a restored or copied cluster, each shard's first owner reads its compacted directories before it serves it,
a node lists `sorted/` before it adopts a shard whose note it has not seen, and a rebuild reads all compacted directories. Appends, and the failovers of other clusters, wait for nothing new.

## What is left

- Records that 0.2.0 let clients overwrite are lost. If its compactions have already dropped the earlier rows, nothing reports that.
- A compaction of 0.2.0 may have dropped a stray tombstone. A left-out fork, or rarely a deleted stream, then stays.
- A backup that is out of order can only be restored whole, and cannot tell what has been erased.

**The tests** are `streams_and_offsets_outlast_the_restore_and_the_move_of_a_backup_that_left_out_a_fork`, those of `reconcile.rs`, and [`joined_runs.rs`](../../testing/e2e/tests/releases/joined_runs.rs),
which opens four clusters and their backups as the real 0.2.0 has corrupted them. The review's three scripts find no harm.

**An independent trial** of the first fix. The three scripts pass. Clusters that 0.2.0 corrupted regained their streams and offsets by upgrade, rebuild and restore, despite kills. Sound clusters and backups passed the checks. But the repair revives deleted forks (432), and a restore can undo erasures (431).
