# A shorter move

**Status:** in use. A shard is closed for 0.64 s, where the target is 0.4. [Bug 339](../bugs/bug-339-move-during-a-database-outage.md) is still open.

## The problem

A moving shard was closed for 0.9 s, and [relief](late-machines.md) pays that for each writer that it replaces. Its last checkpoint took four round trips to the store: a blank, the body, a look for the claim, and [the proof](proving-uploads.md#handoffs).

## The change

Since [bug 314](../bugs/bug-314-late-upload-outlives-a-purge.md) each run replaces a blank. The handoff now writes that blank and proves it by a listing while the shards are open, in place of its trial listing.
Only one bucket has the blank, so a PUT with `If-Match` that succeeds has reached the cluster's, as in the WAL. [A model](../../testing/model/tests/last_upload.rs) fails without any one of its four safeguards.
A last checkpoint of several parts, or one whose PUT fails, is proved as before.

Two waits have left the closed time as well. While uploads hang or go astray the shards now stay open. And the owner asks the database once more just before it closes them.

## What it gains

Six nodes with three writers took 6,000 appends a second, while one writer after another was drained for 48 s. These are development builds on four cores of a busy machine, in turn, with a store of 30 to 150 ms.

| | `4898a23a` | `0b468449` |
|---|---|---|
| The longest wait, s | 1.25; 1.23; 1.33 | 0.98; 0.94; 1.01 |
| Delivery p99, ms | 672; 734; 688 | 453; 533; 549 |
| Closed at the old owner, ms: the mean of a run's 15 to 21 moves | Not logged | 341; 334; 349 |
| From the release until the new owner opens | Not logged | 291; 309; 307 |
| The longest that a shard was closed | Not logged | 799; 748; 814 |

No seed failed of 500 of `faults`, 70 of `peak` or 200 of `one-writer`.

## The floor

| While the shard is closed | Round trips | About, ms | Could be |
|---|---|---|---|
| The last batches | 1, and two cuts | 150 | 110, if they were cut at once |
| The last run, and its read-back | 2 | 190 | 95, by trusting the store not to forget a write. Before the batches are durable it cannot begin, since its label says how far the WAL has got. |
| The release | | 10 | |
| The new owner's marker, the look for the claim, and the read-back | 3 | 300 | 220, with one listing that shows the marker beside the last |

That is 0.53 s without giving anything up. The new owner could also decide appends beside its marker, and hold their answers, but its other shards would wait too.
So 0.4 s needs the marker to be saved before the shard closes, and so does bug 339, since the marker's check asks the database.

## Why the baton is still not built

These were worked out on paper, beyond what [its model](../bugs/bug-339-move-during-a-database-outage.md#a-move-by-a-baton) has.

| Way | What stands against it |
|---|---|
| The release defers the old owner's WAL, with an open end | **A shard that comes back is replayed twice.** Entries name no shard or epoch. If the shard returns before that WAL's trim point has passed its last entries, and the node then dies, its recovery replays those again. The map would have to bar that node until then. |
| The map names a successor, and the old owner checkpoints as now | It has no such trap. But the successor's marker must be a root only together with the old owner's, in rebuilds, backups, verification and sweeps. |
| Both WALs log every entry during the move | Roots and recoveries stay as they are. But the new owner must build heads from entries with another node's batch numbers, and take them back if the move is given up. |

In each, calls, tails, feeds and listings must find the new owner without the database, and the present move stays for the cluster's version 2 and for salvages. The second way is the one to try.
