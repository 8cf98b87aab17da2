# A change feed

A pool of workers could learn that some order has a new record only by listing every order again. The feed had to miss nothing
through any fault, and to add no write to an append, nothing to SQL for each stream, and no cost for idle streams.

## Where the changes come from

| Option | |
|---|---|
| A log of changes in streams of its own | Simple to read, but it is a second write for each append, in another shard, so the two must commit together. Not built. |
| Keep the WAL for days | Exact, but a reader of one prefix reads every tenant's bytes, and deleted records would stay in the bucket. Not built. |
| **The runs, and the durable WAL in memory** | What a listing reads. Each head row gets the time of its last change, each directory block and each table the latest of those. |

The times are a zone map. A run is sorted by name, so after compaction a changed stream costs its directory block, and unchanged
blocks cost nothing. The price is that states are joined: a reader that was away learns where a stream has got to, not each step.

## What a position is

| Option | |
|---|---|
| An epoch and a batch number for each shard | Exact, but 12,000 shards make a position of about 200 KB, which each commit would write. Compaction also loses batch numbers. Not built. |
| A time alone | Short, but a new owner with a slow clock would hide changes, and no promise may rest on a clock. |
| **An epoch and a time** | It stands for the changes made up to that stream epoch *and* before that time. 43 characters for 10,000 shards. |

Three things make that true whatever the clocks do. An owner gives no change a time below its batch's floor, as with CockroachDB's
closed timestamps, so it can promise a time without a write. Stream epochs became positions in the command log, so one number
compares with every shard's. And each run records the earliest time of each epoch in it, so a reader goes back as far as a later owner's clock
was behind. A weaker claim only repeats changes, so the watermarks of all shards are joined by taking the least.

A position is signed with the cluster's seed and the prefix. One that was used with another prefix would skip changes silently.

## Groups

A group's state is a replicated state machine whose log is an ordinary stream: a commit appends a record, and replays the stream
from its last snapshot. A compare-and-swap on one record would make 256 workers conflict, and a table in SQL would put SQL on their path.
Shares are ranges of hashes, which have nothing to do with shards, so a split or a failover changes no share.

## What the simulation found

Readers in the simulation resume from an earlier position than their last, alone or in groups, under every fault and with clocks
up to an hour apart. The checker demands that a feed which says that it is up to date has shown every acknowledged change.
It found no missed change in the first version, but three ways never to catch up:

- A cursor was up to date once it reached the *end* of the WAL, which a reader that is slower than the writers never does. An export under
  load would never have ended. It now has a goal, which is where the WAL ended when it began. Shards are also scanned furthest behind first,
  since the first four could keep the others waiting for ever.
- An owner checked that its memory pool had room *after* it had charged the poll, so a node of 256 KB refused every poll.
- A group's leases run by its stream's timestamps, which never go back. After a failover from an owner whose clock was an hour ahead, a
  dead worker keeps its share for that hour. That is left so, and documented: it costs time and loses nothing.

My first guess for the last was that a scan left out records from the future for as long as the runs kept growing. That was
a real fault too, and is mended by `stops_at_until`, but it was not what those seeds had met.
