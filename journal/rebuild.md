# Rebuilding the database from the bucket

## The problem

The bucket could not be read without PostgreSQL's very latest state. A nightly dump was refused, and an asynchronous replica
was a way to lose everything.

The starting design had an answer: progress markers precede every deletion and hold their node's manifests, so the newest marker
of each range and the WALs after it are the whole cluster. **That has three holes,** in each of which an object is deleted that
the newest marker still needs.

1. A node releases a shard, saves a marker without it, and deletes its WAL. Until the new owner has saved its own marker, the
   shard's manifest is only in the database.
2. Two nodes share a run object after a move. One compacts it away. The other sees in the database that nothing refers to it and
   deletes it, before the first has saved a marker.
3. A dead node is recovered, and the sweep deletes its WAL and its marker while its shards still wait for an owner.

## Options

| Option | Why not |
|---|---|
| The coordinator copies the database into the bucket every minute, and nothing is deleted that this copy needs | A rebuild replays a minute or two of every WAL, some 12 GB at the target load. The copy grows with the bytes stored. |
| Save the marker before each commit, not after | One more PUT on the way of every checkpoint and move, and markers of commits that never land. |
| Whoever deletes writes markers for the others, as it did for the rollback check, but with their manifests | It reads every node's rows from the database in each round. |
| **Markers are roots of garbage collection (kept)** | |

The first three were set aside by reasoning, and not built.

## What was built

The last marker of each range is a root. A shared object, a WAL slot or a marker is deleted only when neither the database nor a
root needs it. A node keeps a released shard in its markers until it sees a later one. A node's own garbage, which is nearly all,
costs no more than before. Shared garbage costs a GET for each writer beside the listing that it already took. The markers that one
node saved on another's behalf are gone: a root that no longer needs an object also gets a stale database refused.

Two details came from asking what a late request could do:

- **A marker may be on its way.** It can name an object that no visible marker does, and that the database has let go of. So each
  marker has its node's floor, and objects above the floor are spared.
- **Stream epochs do not order adoptions.** A database that loses its last commands hands the same epochs out again, and a marker of
  the lost adoption can land late. Adoptions are ordered by the generation of the claim first.

A rebuild takes the bucket as a starting node does, and gives way to nodes whose database works. We considered letting it always
win, which the words "safe while old nodes still run" allow. But then one wrong `--store` in a drill would stop production.
The new database is one transaction, so there is no half-built state to describe.

## How it is checked

`crates/node/tests/cluster/rebuild.rs` has a test for holes 1 and 3, and `crates/storage/tests/garbage_collection.rs` for the rule that
closes 2. Eight in a hundred of the simulation's seeds lose the database in mid-storm, and rebuild it while the old nodes still
acknowledge appends. A third of those rebuilds are killed and run again. `freshet-lab chaos sql-lost` does it with real processes.

## Left

- A root that is lost, while an older marker of the same shard is still there, would pass unnoticed if all of the older one's objects
  were there too. A range with no marker at all stops the rebuild.
- A marker holds all of its node's manifests, and the new database is written in one statement. Both grow with the bytes stored.
