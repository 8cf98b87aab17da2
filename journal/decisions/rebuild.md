# Rebuilding the database from the bucket

**Status:** in use.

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

The simulation also checks two things at every change to the bucket, in `testing/sim/src/world/roots.rs` and `stale.rs`. No root may
go back to an earlier adoption or lose a run object or a WAL slot, whatever happens to the database. And when an object is deleted, the
last state of the database that needed it must be refused by some marker. At the end of a seed, all run objects and slots that are garbage
must be collected.

## What an attack on it found

Each of these failed a test or a seed before it was mended.

| Fault | Mended by |
|---|---|
| The sweeper took a marker that it could not read for no root, and deleted it with its node's WAL. The rebuild then found no cluster. | A node whose latest marker is unreadable or torn keeps its markers and WAL, until every shard's latest adoption is among the roots. |
| A slow rebuild read the roots of the cluster that a later one had rebuilt, fenced its WALs, and replaced its database. | A rebuild stops at a marker of a later claim. If it sees none, its log position is too low to replace a later database. |
| A rebuild never caught up with a busy old node, so never fenced it. One seed in 10,000 showed it, on a store with a long tail. | A writer whose database is silent looks for a rebuild's marker each second, and then ends its epoch. Fences far ahead of the writer would also stop it, but the sweep keeps only a WAL's last slots, and would take them for the real ones. |
| A torn marker stopped the rebuild if it was its node's only one, as it is after a sweep. And a corrupt one was passed over for an earlier one. | A body that ends too early is torn, and is passed over. Any other that cannot be read is damage. |
| A compaction whose inputs other shards still use leaves no garbage, so no marker followed it. An idle node's root then held those inputs for ever, with any deleted records in them. | A marker follows every commit, by the next tick of the sweep schedule at the latest. |
| A slot that landed late, in the WAL of a live node that is no root, was never swept. | The node's marker gives its trim point, whether or not it is a root. |

No way was found for a stale database to pass the markers.

Each rule was then broken in turn:

| Rule that was broken | Seeds of 200 that failed |
|---|---|
| A released shard stays in the markers | 61 |
| A root keeps its manifest's objects; in an owner's own collection | 87; 66 |
| A root keeps the objects from its floor on | 11, all by the check for a stale database |
| A root keeps a finished node's WAL; a live node's WAL; its own marker | 10; 53; 12 |
| Adoptions are ordered by stream epoch; by generation first | 76; none |
| A rebuild makes a claim | 15 |
| It waits to be outbid, saves a marker, looks again, stops at a later marker; the margin of positions | none |
| An unreadable marker may be a root; a commit without garbage is marked | none |

The rules that no seed notices have tests of their own, which `testing/mutations.toml` names.

## At full size

On 80 machines with 40 million streams, the database was stopped under the target load, and the command was run 10 s later on a machine
of 8 cores. Then every node was restarted. One run each:

| | `908b7f6` | `782f011` | Target |
|---|---|---|---|
| The command | **84.8 s** | 24.5 s | 60 s |
| Longest unavailable, the command included | **No recovery in 230 s** | 80 s | |
| Healthy nodes sealed afterwards | **31** | **1** | 0 |
| The load's records | Not read back | 15.1 million, all right | |

The first run chased the old writers, with a node's small budget of memory. Its cluster then began with three writers, and
[prefetches](many-nodes-at-once.md#with-writers-and-standbys) starved them. In the second, six writers adopted the 128 shards where
the code seems to want nine or more. The one with the most was sealed.
[The cause](many-nodes-at-once.md#the-backlog-after-an-outage) was a backup coordinator that joined late.

## Left

- The simulation's checks at each change do not look into tables, so they miss stream objects. Only the seeds that rebuild cover those.
- A marker can be a minute late. Suppose that its node has been recovered or the database rebuilt by then, and that nobody has adopted its
  shard since. It then becomes a root after the sweep has decided that it is none. It may lack an object of a deferred replay, or its WAL may
  be half swept. No record depends on it while the database lasts, but a rebuild before the shard's next adoption could be short of
  that object, or report a gap. This comes from reasoning, and no seed has shown it.
- A root that is lost or cut short, while an older marker of the same shard is still there, would pass unnoticed if all of the older one's objects
  were there too ([since narrowed](../bugs/bug-05-stale-roots.md)). A range with no marker at all stops the rebuild.
- A marker holds all of its node's manifests, and the new database is written in one statement. Both grow with the bytes stored.
