# Producers are rows

**Status:** in use.

## The problem

All of a stream's state was one row of a run, and all of it was in memory while the stream was. Producers never
expire (P5), and honest clients draw a new ID for each, so that row had no bound. At `5d8d5eb`, 100,000 long IDs and
a shard move killed nodes, 410,000 took a node with `--memory 1GiB` to 121 GiB, and a million slowed every stream
in the same directory block. A block too large for the cache was fetched once for each caller, which is what
multiplied the memory. Anchors (up to 5 MB) and extents (one for each MiB of records) lay in the same row.

## The choice

A stream has several rows that sort together, and none is larger than half a directory block
([formats](../../docs/formats.md)). Only this design was built; what is said of the others is reasoning.

**Which producers are inline.** The first 8 of a stream's life, for ever, and each log entry says which side its
producer is on. The obvious alternative is to let each run keep a few inline. But then a producer that has been
evicted may be in any run's head, where no filter knows it, so a new producer would cost a GET for each run.
Putting inline producers into the filters too would double the memory of every idle stream. With the side in the
log, a checkpoint is still a function of entries alone, and owners need not agree on the limit.

**Where the rows lie.** Directly behind the head, under `name NUL tag suffix`. A compaction then knows whether a
stream is deleted by the time it meets its producers, and streams them through in one pass, across any number of
tables. A listing steps over blocks and tables whose first key and whose successor's belong to one stream. A key
space of their own would spare listings that test, and cost compaction a second pass. IDs are kept whole and not
as hashes, so that P5 rests on no probability; the index keeps only shortest separators, as LevelDB's does.

**What stays in memory.** Rows that no checkpoint holds, which the log's budget pays for, and up to 256 more. They
are evicted a generation at a time, outside the stream's lock, which the log's writer also needs.

**While a row is fetched** the stream's later calls wait, as they do for a cold head, because a batch's order is
promised. They are decided 128 at a time, with their producers fetched in parallel. So a call may wait for the
round before its own as well: on a stream whose old producers keep coming back, a duplicate takes about two of the
store's slower GETs. Other streams do not wait.

**Extents** are paged by both the number and the time at which the pages before end, so the index alone finds the
page for either kind of read. A read decodes at most 128 extents and a block or two for each run. **Anchors** are
paged too, and still limited to 10,000.

## What else grew

- A dropped anchor left a tombstone in its run even if it had been added there, so forks that came and went grew a
  head without bound until the next full compaction. Now the two cancel.
- A property test on the size of heads found that an append without records opened a retention cohort each time. No
  client can send more than one, but the rule no longer allows it. Cohorts are at most 18.
- `Stream-Seq` is limited to 256 bytes at both doors. Neither it nor the producer's ID had been counted in the log's
  budget.

## A wrong guess

Pages of extents were first fetched one block after another, since 128 extents fit in two blocks. In the
simulation, whose blocks are as small as 32 bytes, reads then timed out. They are now fetched 8 KiB at a time.

## Measurements

    freshet-lab bench producers --memory 1GiB

Three nodes; 4 million producers with IDs of 36 bytes append once each, and the owner is killed. All runs were
without LTO, on 20 cores with a load average of 35 to 110 from other work, so their latencies are poor evidence. The
neighbour is a stream of the same shard, timed while the last producers arrive. The control is such a stream under
as many appends without producers.

| Resident rows in | Owner's peak | Heir's peak | First duplicate refused | Neighbour's p50, p99 | Control's |
|---|---|---|---|---|---|
| A B-tree, development build | 331 MiB | 146 MiB | 0.7 s after the kill | 107, 396 ms | 101, 170 ms |
| A B-tree | 340 MiB | 106 MiB | 1.2 s | 111, 520 ms | 89, 153 ms |
| A hash table | 293 MiB | 169 MiB | 1.2 s | 104, 172 ms | 150, 561 ms |
| A hash table | 307 MiB | 158 MiB | 0.6 s | 99, 316 ms | 92, 150 ms |

In three of the four runs the neighbour's p99 was two to three times its control's, and in one a third of it. So it
was not shown there that a neighbour is spared while producers pour in. The runs made
27,000 to 49,000 new producers a second, of the 50,000 asked for. A profile put 28% of the owner's time into
searching the tree, under the stream's lock, so it is now a hash table. In the first two runs the neighbour also
shared the load's client.

On a machine of eight cores with nothing else to do, at `cdf7fc0`, the neighbour was spared. In three runs its p99 was
158, 155 and 151 ms, against its control's 148, 152 and 301. The owner peaked at 303, 289 and 285 MiB, and the first duplicate was
refused 0.8, 0.5 and 0.5 s after the kill.

With a million IDs of 256 bytes on one node, and retention trimming all records, the peak was 312 MB, and 88 MB on
the node that took over. There a neighbour's first read took 0.17 s and a listing 0.21 s.

In `crates/node/tests/cluster/rows.rs`, with everything kept in one row, reading a neighbour of one record fetches
66 KB beside 300 forks, 285 KB beside 3,000 producers and 506 KB beside 20,000 extents. Now it is under 8 KiB.

## What is left

- A compaction holds one stream's extents at once: about 100 bytes for each MiB of its records. They also stay in
  their head's table, so a table can exceed its size by about 35 MB for each TB of one stream.
- A source with 10,000 forks is loaded whole, up to 5 MB, by whoever uses that stream.
- Filters cost about 2.3 bytes for each producer, in the same bounded cache as those of streams.
- A compaction that drops a deleted stream still reads its producers' rows.
