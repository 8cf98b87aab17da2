# Gathering runs

## The problem

On six nodes of 16 GiB, [an eighth of the target](an-eighth-of-the-target.md) made 6,980 GETs a second, or $7,300 a month. 3,750 replays and 122 listings a second made 6,170 of them.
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
