# Offsets and positions name their history

**Status:** in use.

**The problem** is bugs [208](../bugs/bug-208-positions-in-a-copied-folder.md) and [463](../bugs/bug-463-two-copies-draw-one-era.md). A tag depended on the era. An era begins only if the cluster notices that it is a copy, and there are few eras.
A snapshot that is put back is what a power loss would have left, so nothing can notice it. Its readers got 200, and skipped records.

**The rule.** What a discarded history has given out is refused. A crash or a stop refuses nothing, and that matters more.

## Offsets

| Option | What stands against it |
|---|---|
| A branch for each start after a full stop, listed in the map, the markers and the backups. The review of `68a9f1c4` proposed it. | A node must judge whether it is alone. The list must be bounded, and a restore by prefix must carry it to another cluster. Every offset would change its text at each restart of a lone node, and clients compare offsets. |
| An entry that logs the salt once for each stream and owner | The loss of that one row would refuse good offsets. A feed reads only the newest rows, and a relay only the end of a WAL, so neither would know the salt. |
| A longer offset | `y-durable-streams` and 0.3.0's clients parse the two halves. |
| **Each node epoch draws a salt, and every write carries it** | Chosen. Only a process's memory has to be fresh, and no snapshot puts that back. |

The others were weighed on paper only. The offset after a record has the salt of that record's writer for good. A head lists its *ranges*, and each row has those of its own writes, so they add up like the rest of a head.

- **The salt is added to the tag, and not hashed into it.** A bounded list must forget, and a forgotten salt must not refuse a good offset. With a sum, a stream can still tell its own offsets from another's.
  The twelve digits are shared evenly: two owners meet once in 2^20, and another stream's tag passes for a forgotten salt once in 760,000.
- **A salt is valid up to the end of its range, and not only within it.** The TypeScript and Python clients give each record of a page the tag of its end.
- **Whatever no range covers takes any salt.** That one rule serves forgotten ranges, lost rows, skipped numbers and owners of version 2. A stream that has never had a salt takes none.
- **Forks and restored streams** get the ends of their sources' salts among their originals. So forks, imports and the ends of eras carry them with no new field.
- **Salts travel beside the answers,** and only to a binary client that asks. So all of a 0.3.0 client's offsets lack the salt, and still equal each other.

**Eras stay.** The review expected the salts to replace the scan that ends an era. But offsets without a salt exist, and 0.3.0's Rust client goes on making them. Only the era refuses those in a copy.

**The cost,** by counting and not measured: about 7 bytes in each WAL entry before compression, and as many in each acknowledgement; 32 bytes in each head in memory; and about 6 stored bytes for each of the up to 64 owners that have written to a stream's kept records.

## Positions

The review proposed the time of the newest change that the reader has had. The cluster would then need that time for each ended branch, over all shards and whatever their clocks.
The map already has two exact things: the fingerprints of its last 1,024 commands, and the ends of the last 256 WALs. A position now names the fingerprint at the newest stream epoch that it has met, and the durable prefix of each owner that has sent it a change.

- Two histories' logs differ in the nonce of a recovery. After a clean stop there may be none, so such a join is preceded by a random `Branch`.
- A snapshot shows its dead nodes as members. So a node that has joined since the position's epoch waits until it reaches those owners, or until they are recovered.
- After an accepted loss or a rebuild, WAL ends say nothing, and the position is taken.

## The tests

`crates/core/tests/stream/histories.rs` is the model: appends, trims, restarts, snapshots put back, copies of one era, forks and restores, on the real rules. It fails if the salt comes from the epoch, and if forks inherit no salts; a test shows both.
`crates/node/tests/cluster/snapshots.rs` has whole nodes, with snapshots of running and of stopped clusters.

## Wrong guesses

- That the head could tell a tail the owner's salt in advance. A reader who kept such an offset would be refused after a failover, so each update carries its own.
- That a producer's receipt should have the salt of the offset before its record. The command line adds 1 to a receipt, which would then be refused after a restart.
- That the WAL's buffer could draw the salt. It is made before the map has reached the node's own join, when a new cluster still has version 0.
- That a node of 0.3.0 would ignore a header which asks for salts. Nodes refuse every `Freshet-` header that they do not know, so the request is a parameter of the content type.

With a random draw of its own for the salt, two tests of `slow_partition` failed, one on its seed 6. That was not traced. The salt now takes the unused half of a draw that the writer made already.

The review's script for exports cannot parse the feed's new 400. A copy that can finds no harm.

## What is left

[The manual](../../docs/protocol.md#when-a-cluster-is-put-back) lists what is not caught. Besides:

- A subscription's `acked_offset` has no salt until its first acknowledgement, if the feed made the link.
- The first node of a cluster proposes no `Branch`, so a snapshot of a cluster that has never run can take the other history's positions.
- If a snapshot of running nodes is put back and then rebuilt, it takes the positions that those same nodes gave out later.
- [A record's key](../bugs/bug-537-outbox-after-a-restore.md) has no salt, since a key must never change and salts are forgotten. It has the record's content instead. So a new record has a discarded one's key only if it has the same number, headers and body.
- What [the trial](../measurements/trial-of-salts.md#what-is-left) has left.

## A stale node beside a restored database

Seed 470 woke a paused node just after the database had been restored from an old backup. The database had nothing beyond the node's stale map, so the node took that map for current, and refused a good position as beyond the log.
It now believes only a database that holds the bucket's claim, as the barrier of reads does.
The first regression test passed without that fix. Of 24 sets of conditions, six showed the bug, and the test now has one in which 2 of its 100 seeds do.
