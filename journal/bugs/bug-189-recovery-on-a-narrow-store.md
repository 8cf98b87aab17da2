# Bug 189: a recovery reads a long WAL many times from a narrow store

Found by a trial, when `scripts/promise-check --only floods` left shards away for 60 and 115 s on a busy machine. It is at `070fa5e` too. Nothing was seen lost.

**How it showed.** On an idle store of 30 MB/s, the failover of a writer with 173 MB of WAL took 95 s, and read 2.5 GB. If the other nodes were restarted meanwhile, it took 187 s, and read 5.6 GB.
Unlike in [bug 81](bug-81-failover-in-a-flood.md), no append competes.

**The causes**, from the logs and the code:

- A WAL's objects are read side by side, and their sizes are unknown, so congestion control counts each as small. They share the link, all time out after about 1.2 s, and each is sent up to twice more.
- A recovery that takes 1.5 s is hedged by another node, and later by a third. Each reads the whole WAL.
- After two deaths among those nodes, the WAL is replayed shard by shard, and read once for each shard.

**The tests** are `a_recovery_reads_a_long_wal_only_once_from_a_narrow_store`, and `six_new_owners_that_share_a_narrow_store_each_read_a_long_wal_at_most_twice`.

**The fixes.** A longer timeout would slow every failover that loses a GET, since a node cannot tell a slow read from a lost one. So a reader asks for 32 objects at first, and then for as many as the bucket
has shown that it delivers in 0.6 s. That costs a healthy store one more round trip. And a recovery now [reads only the WAL's end](../decisions/serving-before-the-checkpoint.md), so its hedges read little.

That was enough for one new owner. Six of them never finished: each gave up after 3 s, and passed its shards to five others, which all began again. The second test has a WAL of 32 MB that the store delivers in 2 s, so six readings need 12 s.
Each row is one run on a paused clock, with the changes above it.

| Change | Served after | Times read |
|---|---|---|
| A replay is kept while it gets answers, a hung one passes its shards to one node, and the pace may fall | 32 s | 14.7 |
| A read is repeated only if it is four times as slow as the others | 30 s | 14.2 |
| The second reads, of objects that did not fit in a first, are paced too | 24 s | 10.9 |

With real nodes of 4 GiB, six new owners served such a WAL after 14.6 s, and read it seven times in all.

**What is left.** Each new owner reads the WAL, so on a narrow store a failover's time grows with their number. With little memory for a long WAL, the first read of each object is cut short and wasted.
After two deaths during a replay, each shard's adoption still reads the WAL by itself.

So the promised 10 s is still missed, as the review of `72a49042` pointed out: the second test allows 60. `six_new_owners_serve_a_wal_in_time_that_the_store_delivers_in_three_seconds` demands the promise, and is expected to fail.
One new owner is in time there, and six take 42 s. Giving a long WAL one new owner has not been tried.
The node that chooses knows neither the WAL's bytes nor the store's bandwidth, and on a wide store one owner for all of a busy node's shards would make [bug 61](bug-61-busy-failover.md) worse.
With six owners, the test's floor is 18 s: its 15 MB of records are in the WAL twice, and the store delivers 10 MB a second.

## Fewer readers

A heartbeat now has its WAL's bytes, and it had its node's CPU already. So the node that chooses can tell a long WAL from a busy one. A WAL may have as many new owners as read 16 MiB of entries
together, or one for each 8% of its writer's CPU if that is more. A writer that was half busy still gets seven, so bug 61 is no worse. The expected failure now passes.

| New owners of that test's WAL | Served after |
|---|---|
| Six | 42 s |
| Two, with a first limit of 32 MiB | 11.0 s |
| One | 5.4 s |

The first limit took a WAL's objects for twice its entries. With the carried batches, and the reads that were cut short, a reading moves 3.6 times the entries.

**Not built:** one reader that passes each owner its part. S3 limits each machine's bandwidth and not the sum, so there it would only add a hop, and put all decoding on one node.

**What is left.** A writer with both a long WAL and a high load still has several readers. A store that carried that load delivers the WAL several times over in 10 s, unless it has narrowed since.
