# Gathering runs

**Status:** in use.

## The problem

On six nodes of 16 GiB, [an eighth of the target](../measurements/an-eighth-of-the-target.md) made 6,980 GETs a second, or $7,300 a month. 3,750 replays and 122 listings a second made 6,170 of them.
A shard had 27 runs, a history lay in a dozen, and a cold replay took two GETs in each.

**Our first guess was that histories were being evicted. It was wrong.** The 200,000 histories take 500 MB on each node, and their cache had about 700. The load ran for only 160 s, and 469 sessions began each second.
By arithmetic, three in five of those were the first ever to read their history. That is 290 cold replays a second, at 17 GETs each, and no cache can spare a first read.

## The limit

| GETs a second, at an eighth | In that run | With 2 for a cold replay | Once all histories are cached | If every session begins cold |
|---|---|---|---|---|
| Replays | 4,950 | 580 | 0 | 940 |
| Listings: a user's 10 chats lie in 10 shards | 1,220 | 1,220 | 1,220 | 1,220 |
| Heads of cold streams | 760 | 760 | 760 | 760 |

So about 2,600 are possible in such a run. **The goal of $4,500 is out of reach by GETs alone:** that run's PUTs and traffic between zones cost $4,900.

## The options

Only the last was built.

| Option | A cold replay | |
|---|---|---|
| Records of small extents in their directory rows | 12 GETs | It changes the format, and lookups and listings would read records. |
| Record blocks beside their directory block, fetched together | 12 GETs | A pass through the directories alone would have to read whole tables. |
| A fan-in of 4 instead of 20 | About 8 GETs | Every record is merged twice as often, whether or not anybody replays it. |
| Write a history again in one piece once it has been read | 23 GETs, then 2 | The first read is the problem, and two runs would hold one record. |
| **Compact the runs that replays pay for** | 2 GETs | Chosen. No format changes, and a shard that nobody replays is written no more often. |

A replay charges each run for the GETs that it would have been spared, had that run been compacted with the newer runs. Blocks that are cached cost nothing. Tails, feeds, backups and readers that
catch up by a few records charge nothing, since they do not read the same records again.

A compaction's price is 256 GETs, and one for each 64 KiB of its input. At list prices a megabyte takes about 4 GETs' worth of requests and CPU, so that is a margin of four.
Of the ranges of newest runs that have been paid for, the one that would have saved the most is compacted. A node runs one large and one small such compaction at a time.

The price bounds the extra writes: at most 64 KiB for each GET that was wasted. A shard of that run has 160 MB, and pays after 2,700 GETs. A shard of [the aged target](packs.md) has 6.6 GB in runs,
and wastes about 3 GETs a second, so its regular rewrite comes first.

## Memory that no share could use

A node of 16 GiB used 4.2. The WAL, checkpoints and compactions stop growing at 1 GiB, 512 MiB and 160 MiB, which left 1.8 GB of their shares unused. That goes to blocks and histories, which have 2.7 GB instead of 1.
A node can then keep 135,000 histories instead of 48,000. Four nodes need 50,000 each for an eighth of the target.

Heads get none of it, since the passes that evict them hold the lanes' locks. Nor do indexes, since a new owner has to fetch those.
Taking memory from the heads was not built. A head spares one GET for 680 bytes, and a gathered history two for 15 KB, and no history had been evicted.

## What each change gains

These are counts from one node on a simulated clock, in a test that was not kept. It had one shard of that run: 2,700 histories in 12 runs, which other records filled up to 165 MB, and 51 turns a second in the same sessions.
There was one run of each, and the larger cache was had by giving the node more memory.

| GETs for a replay | The first 60 s | To 160 s | To 460 s | Compacted |
|---|---|---|---|---|
| Neither change; the six nodes had 1.3 from 60 to 160 s | 6.42 | 1.53 | 0.88 | 0.8 MB |
| A cache of 230 MB instead of 80 | 2.90 | 0.46 | 0.25 | 0.8 MB |
| Gathering | 2.07 | 0.07 | 0.04 | 165 MB |
| Gathering, at a GET for each 16 KiB | 6.36 | 0.09 | 0.04 | 165 MB |
| **Both** | 2.27 | **0.08** | 0.03 | 165 MB |

So the shard was written once more, and only once. From 160 s on, loads of heads took 1,400 GETs instead of 2,900, with either change.

**The table flatters both changes.** The shard had no idle streams, so its gathered directory fitted in the cache. With them, arithmetic gives 0.15 GETs for a replay from 60 to 160 s. And a node with more memory
fetches more directories when it starts, which the surplus does not make it do.

## An independent check

On real processes, 118,000 replays of 3,000 histories were right, among trims, deletions, 14 splits, 16 kills and 12 purges. Two of the three runs began with the data of `67822936`.
The purges left no dead record in the bucket. Gatherings were not counted. The only sign of one was a fall from 65 tables to 48, during replays without writes.

A node of 16 GiB replayed 300,000 histories of 16 KB, which filled its caches to 4.3 GiB. It then took 5.1 GiB, and 6.2 GiB during a flood of large appends while the store was paused.
Its pools for connections and recoveries were not filled.

## What is not known

- **What the rewriting costs in latency.** `freshet-lab bench target --nodes 1 --scale 0.021 --streams 8000000 --histories 50000` gave no comparison. Its machine was so busy that compactions,
  which have a low priority, hardly ran, and the run without the changes fell behind and failed. With them every answer was right, and the node took 5.3 GiB instead of 4.0.
- [On separate machines](../measurements/the-target-on-many-machines.md#an-eighth-again) the GETs fell as predicted, but those machines were too uneven to show the cost in latency.
- Smaller runs of that benchmark hide the problem. With 4 or 8 million streams on three nodes, the tiers had left few runs by the end of the seeding.
- The price leaves out the packs that a compaction from the oldest run surveys and joins. `bench aged-chats` replays through a reader of its own, and was not run again.
