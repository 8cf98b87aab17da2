# The undo

**Status:** in use.

One command deleted 6,000 orders, and their restore lost the newest 1,000 and changed the others' IDs and times (issue 70).

## The design

**A deletion stays an ordinary tombstone.** Everything that knows of deletions therefore works as before, and the name is free at once.
The name's head also has a list of *kept streams*, each with its whole head as it was. The owner logs the list again behind each creation or deletion of the name, in the same batch.
An undeletion is a fresh start, like a creation, whose head is the kept one. It copies no record.

The runs store the extents and the producers of every stream that the name's newest head *stores*: its own, and those in its list.
A checkpoint or a compaction writes a kept stream's extents to rows of their own, and otherwise treats it as any stream: it trims it, spills it and packs it.
A read looks for such rows only when it finds a record in no other, so other reads pay nothing. A producer's row has a state for each stream of the name that knows that producer.

**Only the log releases a kept stream,** or a run that makes up for a loss while the shard takes no changes. If a compaction dropped it by its own clock, an undeletion that is still in the WAL would bring back a stream without records.
The end of its time is the table's expiry, as a TTL's is. So a compaction finds it, and has the owner log the release. That entry counts as being as old as the end of the time, which makes the second compaction due at once.
With the longest time, half of `--reclaim-within`, a sixth is left for the two compactions, or a twelfth if the first has to wait for its turn. A shard with steady deletions is rewritten twice as often as before.

An undeletion waits until its deletion is in the runs, because the owner has dropped the stream's recent records from memory. It names the deletion's time, so a late copy undoes no later one.
While it waits, and until it is in the runs itself, its owner's interval between checkpoints is at most the default's. With `--checkpoint-every 60s` the command had run out of patience, and feeds had stood still for a minute.
A checkpoint at once would be quicker, but would let any tenant multiply a node's runs. Longer patience would have left the feeds waiting.

## The users of deletion

| User | What it does |
|---|---|
| Reads, tails, listings, tenants' usage | See a tombstone, and later a stream. Live views get a hint. |
| Producers, and relays' resent calls | The stream comes back with the name's last deletion, so nothing from before that is applied. |
| Feeds and groups | Give the stream whole. Its records are in the runs, so a cursor stops at the entry in the WAL until a checkpoint lets it scan. |
| The clients' filters of repeats, parked changes and subscriptions | Tell [the stream's lives](lives-of-a-stream.md) apart. |
| Exports | Ask the cluster about a change of a stream in `_deletions`, and rewrite those files. |
| Erasure | Lists kept streams as roots, in the same step as the live one. By their IDs it finds them whether they have gone or come back since. |
| Purge | Releases those that were deleted before its request, in its walk for fork references. |
| Expiry, and a restore's withdrawal of an erased copy | Keep nothing. [The owner decides that by the op](what-is-kept.md). |
| Forks, and restored copies with ancestors | Are not kept. Their deletion drops the references that hold their records, and by which an erasure finds them. A source with forks is soft-deleted as before. |
| Compaction, packs, sweeps, backups, `verify` | Count a kept stream's extents as in use. |
| Losses in the stream's shard, rebuilds, moves and whole restores | End the undo. They skip numbers, end eras and apply erasures only for live streams, and a loss may have taken a release. |
| Salvage, and bridges over a lost WAL | Bring a kept stream back if later rows go on with it. |

`backups/whole_lives` follows kept streams through crashes, purges, losses and eras. `streams/undo_model` does so through tiny tables and packs, with a follower.

## Measured

Three nodes, PostgreSQL, a store of 30 to 150 ms and the clients shared two cores, with a development build. Each of 100,000 streams had three records and a key.
`freshet undelete` took 4.6 s, and the command line had read all records back after 8.4 s. When a node was killed during the command, it took 7.5 s.
Both times a follower in Python and an export then had every record with its ID and time, and the export's `_deletions` were empty.

## Rejected

- **Soft deletion, as for forks.** It blocks the name, and an application that creates on append would fail.
- **Moving the stream to another name.** Its shard and its objects' keys follow from the name's hash.
- **Dropping the kept stream when the name is used again.** A writer that creates on append would end the undo within a second.

## What is left

- Keeping a fork needs its reference to outlast the deletion, and an erasure to follow references to kept streams.
- A compaction holds all extents of a name that has kept streams, about 100 bytes for each MiB of records.
- The repair of runs that are out of order knows nothing of kept streams. No shard with such runs is opened, so none has any.
