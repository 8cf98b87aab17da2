# What grew with the bytes stored

**Status:** in use.

The target load adds 30 TB a month. Nothing that a node holds, loads before it serves, or asks of SQL in one statement should grow
with that. Reading the code suggested four things that did, and a listing of 210,000 streams took 23 s after failovers.

The figures are single runs of a development build, on a shared machine with a load of 50 to 110 on 32 cores. Those of `bench aged` are
on a simulated clock, which that does not affect. "Before" is `fad2ceb` for real clusters, and `fa0633d` for `bench aged`.

## The sweep

The coordinator listed all of `runs/`, and then read every manifest row in one statement. Now it lists 5,000 objects, asks for the
references to just those, and goes on. Each page has a snapshot of its own, taken after its listing and with every writer's floor,
so each object is still judged from one snapshot. Owners sweep their stream objects 100,000 at a time, and `freshet verify` reads the
same pages and one shard's manifest at a time.

`freshet-lab bench sweep --latency zero --put-failure-rate 0`, with 9 million rows, and objects for 900,000 of them:

| | The sweep | The coordinator's peak memory, from 51 to 53 MB |
|---|---|---|
| Before | Had not finished after 3 minutes: the statement timed out again and again | 2,113 MB |
| Now | 37.5 s, of which 10 are the wait before any sweep | 87 MB |

## A new owner

It waited for the index of every table before it opened a shard. Now it waits only for those of checkpoints, whose number follows the
load. The others are loaded meanwhile, newest first, 128 at a time, as far as they fit in the cache of indexes. A call that needs one
before then fetches it. Manifests are read 32 shards to a statement.

| Option | |
|---|---|
| Load no filter ahead | Each create would cost a GET for each run until the cache is warm. Not built. |
| Put a table's records into separate objects, so that there are fewer tables | Planned, and dropped: once old records move to stream objects, the tables follow the load and not the age. |
| **Wait for the recent filters, and load the rest in the background** | No change of format. |

I expected a faster failover, and **no benchmark shows one**. They have 96 to 150 tables, whose indexes come in one round of GETs
either way. A writer at full size would have about 2,000. A test shows that a shard opens while every GET of a compacted run is held.

## A stream's first chunk

A read did not decode all of a stream's extents, as I had thought: they were in pages already, and it stops at 128. I made it wait only
for the extents that it returns, to save a round of GETs where a directory block ends among them. No benchmark moved, and the test that
I wrote for it passed without it too, so that change is removed again. The figures below were taken with it.

## A listing

Each run was read a block at a time, one GET after another, 16 shards at a time, with 128 spare rows for each run. Now each run's
blocks for a page are fetched at once, on a low guess of 32 heads in a block, in 64 shards at a time and with 16 spare rows. What
is fetched in vain is the next page's read-ahead. If that is too little there is one more round, and then the page ends short.
I first meant to store each block's count of heads in the index. The guess needs no change of format, and was enough.

## Figures

`freshet-lab bench cold`: 210,000 streams on three real nodes, and a store whose bare GET has a p99 of 151 ms.

| | Before | Now | Target |
|---|---|---|---|
| A cold page of 1,000, median and slowest of ten | 284, 332 ms | 145, 160 ms | 453 ms |
| All 210 pages after every node was replaced; again | 21.4 s; 4.1 s | 2.1 s; 1.8 s | |
| A cold first chunk, p50 and p99 | 141, 278 ms | 140, 289 ms | 453 ms |
| A failover, median and slowest of seven | 944, 1,257 ms | 895, 935 ms | |

`freshet-lab bench aged --streams 40000 --shrink 128 --close-up-streams 0`, where a bare GET's p99 is 149 ms. With the default 4,000
streams a shard's directories are so small that they stay in memory, and nothing is cold. These are month one and month twelve:

| | Before | Now | Target |
|---|---|---|---|
| A failover, median | 829, 949 ms | 959, 944 ms | 1.25 times month one |
| A cold first chunk, p99 | 308, 285 ms | 341, 321 ms | The same, and 447 ms |
| The slowest of eight cold pages | 292, 390 ms | 174, 157 ms | 447 ms |
| The slowest page of the whole year | **908 ms** | 388 ms | 447 ms |

From month to month, failovers vary between 829 and 999 ms in both versions, and the first chunk's p99 between 278 and 411 ms.
So only the listing has changed here.

Both tables are from before compaction [began to merge 20 runs at a time](a-year-of-history.md), and that entry has the year since.
`bench cold` then gave 148 and 185 ms for a cold page, 145 and 282 ms for a first chunk, and 922 and 1,144 ms for a failover. All pages
took 4.7 s cold and 4.4 s warm, in the `sim` profile and at a load of about 100.

## What still grows

- **With the tables:** an owner holds its shards' manifests, and writes them all into each progress marker. The coordinator's sweep
  and `freshet rebuild` hold every node's marker, and a rebuild writes all rows in one transaction. So these are bounded only as long
  as compaction bounds the bytes in runs.
- **With one stream's length:** a compaction, a sweep and `freshet verify` hold all extents of the stream that they are at, which is
  about one for each MiB of it.
- **With the shards:** a cold page reads a block of every run of every shard. That is one round of GETs only while the store is sent
  that many at once, and has been measured with 96 runs.
- **In time, not memory:** a sweep lists the whole bucket, and scans a shard's directories for each page of its stream objects.
