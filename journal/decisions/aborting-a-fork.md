# A fork is aborted in its owner's memory

**Status:** in use, from the cluster's version 4. It replaces the tombstone of [the forks' design](forks.md), except for a restore's forks.

Before a source drops a reference, the fork's owner must make sure that the fork's last step never succeeds. A tombstone did that,
but [clients took it for a deletion](../bugs/bug-610-fork-cut-short-was-a-deletion.md).

| Option | Verdict |
|---|---|
| A tombstone of a new kind, which feeds and conditions pass over | Not built. It is a new stored format, and every user of a name's last deletion would have to know of it. |
| One time for each shard, before which no probe counts | Not built. An abort would fail the shard's other forks, whose aborts would then fail further ones. |
| The owner remembers the fork's ID, and a fork is created only in its probe's shard epoch | Chosen. Nothing new is stored or sent. |

The memory has 4,096 entries. The oldest makes room by raising a floor, below which every probe counts as aborted.
The floor never passes the open batch, or an idle owner would refuse all forks. If that leaves no room, the abort is a tombstone, which ends the batch.

A restored fork is created by an import, which is conditional on its name's last deletion and has no probe. So its abort is still a tombstone, [which feeds pass over](../bugs/bug-733-restore-cut-short-is-a-deletion.md).
An owner of 0.4.0 knows no rule about epochs, which is why the memory waits for version 4.
