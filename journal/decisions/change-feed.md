# A change feed

**Status:** in use.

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

The first Rust worker waited for each commit, between two changes, so that it never worked on a stream that it had just given up.
A commit takes as long as an append, a tenth of each second, and that was the whole of its lateness:

| At 25,000 records/s on 3 nodes, with 4 workers | Feed's p99, ms | A tail's, through any node | Ratio |
|---|---|---|---|
| The worker waits for every commit | 207 | 162 | 1.28 |
| **It commits as `busy` while it works, and waits only when told that its share is due to change** | 171 | 170 | 1.01 |

## What was measured

All figures are from release builds, one run each unless it says otherwise, on a machine of 32 cores that was shared, with a load
average of 45 to 130. The store takes 30 to 150 ms. The workers check every record's bytes and order.

| `freshet-lab bench feed` | Records/s read | Feed's p99, ms | Tail's | Nodes' CPU s for a million, alone and with all readers |
|---|---|---|---|---|
| `--nodes 3 --rate 25000 --streams 20000 --producers 2 --duration 20s -- --threads 2` | 24,997 | 171 | 170 | 23.3, 27.9 |
| `--nodes 2 --rate 62500 --streams 50000 --producers 2 --workers 2 --away 15s --warm-up 35s --duration 15s -- --threads 4 --memory 2GiB` | 62,487 | 194 | 185 | 13.1, 14.3 |
| `--nodes 4 --rate 250000 --streams 200000 --producers 8 --workers 8 --duration 20s -- --threads 4 --memory 2GiB` | 235,915 | 4,370 | 4,301 | 7.4, 8.3 |
| The same, at a load average of about 45 | 249,646 | 670 | 633 | 13.6, 15.6 |
| The same again | 249,800 | 1,490 | 1,446 | 16.6, 13.5 |

The second is a quarter of the target load on a quarter of its eight writers. Its workers stay away for the first 15 s, and have caught up
from the runs 20 s later, with 490 records repeated. In the third the machine had no CPU left: the producers themselves got only 237,217
records/s acknowledged, at a p99 of 4,256 ms, and the feed kept pace with them. In the last two it read the whole target load, and was
as late as the acknowledgements were (678 and 1,508 ms). That load has not been run on quiet machines. The records come through batch calls.

`bench feed-resume --idle-after 4s --memory 1GiB --streams N -- --threads 2` appends to 1,000 streams and deletes 500. It waits until each shard
is one run, as after a day at worst, and replaces every node. No day passes: the cost depends on where compaction has put the changes.

| Streams that exist | Resuming | With records | Every stream, from `start`, with records |
|---|---|---|---|
| 400,000 | 0.9 s, 606 GETs, 3.4 MB | 1.8 s, 1,148 GETs, 14 MB | 5.8 s |
| 4,000,000 | 1.9 s, 1,396 GETs, 4.6 MB | 3.6 s, 2,367 GETs, 24 MB | 70 s, 209 MB |

The GETs rise towards one for each changed stream, as those lie further apart, and can rise no further.

**Unused,** a feed costs a time in each head row and directory block, and a comparison in each append. Between the commits before and
after those were added, six alternating runs of `bench batched --nodes 1 --warm-up 3s --duration 15s -- --threads 2 --memory 1GiB` gave a median of
110,000 records for each second of CPU before (101,500 to 116,100) and 111,400 after (102,400 to 119,300). That cannot show a few percent, so
`bench aged --streams=400 --shrink=32 --months=1 --close-up-streams=0`, which is deterministic and mostly compaction, was run under Cachegrind:
it took 1.7% more instructions. Its directories were 3.4% larger, its indexes 5%, and all that is stored 0.01%.

**What is bad about it.** Each open feed makes each writer look at every name that it writes, so thousands of feeds would need an index of
their prefixes. One reader scans about 60,000 cold streams a second, so a large backlog needs several workers.

## Export

`freshet export` is a reader of the feed that keeps its position in the directory. Reading the bucket directly would be faster, but
would bypass tokens, and miss the WAL. It wrote a million records in 3.6 s and 119 MB of memory. Six exports during a
stream of appends held 1,003,000 rows between them, each once, as PyArrow read them.

The `parquet` crate without Arrow adds ten crates and 0.6 MB of its own code. Writing the format by hand would have saved that, and
been our own Thrift encoder to keep right.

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

Of the first 500 seeds, 20 fail if a feed does not go back to where a later owner's clock began, and 117 if a change may have a time below its
batch's floor. Both are in `testing/mutations.toml`.

## Deletions after a rebuild

Compactions keep tombstones only while the cluster map says that a feed is in use, and `freshet rebuild` writes a new map. The
[independent check](promise-check.md) found the result in one rebuild of two: a feed that resumed from a position 49 s old was told
`deletions_forgotten`, where the documents promise 7 days. A rebuilt map now assumes that a feed is in use. The price is that a cluster without
feeds keeps the names of deleted streams for those 7 days. Recording the fact in progress markers would avoid that, at the cost of a change
of format, and was not built.
