# Listings kept their turns

**Status:** built.

## The problem

A cold listing of 20 streams took 148 ms at 10 a second, and 812 ms at 100. The store had room for ten times those GETs.

    freshet-lab bench first-screen list --rate 100 --samples 500 --idle-after 2s

## The cause

One queue of 2,048 turns limited both the GETs of listings and their CPU. A block that needed a GET took one turn, and a cached block took eight, so that only 256 were read at once.
A listing kept all of its turns until its last GET had come.

So the warmer the cache, the fewer listings could wait for the store together. With 60 blocks cached and 20 not, a listing took 500 turns, and four ran at a time: 27 a second for each owner.
Wholly cold listings and wholly cached ones were both quick, which is why the tests and earlier benchmarks had missed it.

## The options

| Option | |
|---|---|
| One turn for every block | A flood of cached listings would then fill the threads for computing, ahead of checkpoints and other tenants. |
| Fetch all blocks first, and then take turns for the CPU | A page would wait for the blocks that it only reads ahead. |
| **Two queues. The turns for cached blocks end when the scan first waits for the store.** | Chosen. It has read those blocks by then. |

The floor is one round of GETs, or 146 to 149 ms for 20 to 80 of them, and less as the cache fills. Nothing else in the lister changed, but the clusters below also differ in their writers and runs.

A wholly cold listing still takes a GET for each run that has one of its names: 80 for 20 streams of ten turns. Listings do not [charge runs](../decisions/gathering-runs.md) as replays do, so they bring no compaction about.

## The result

In three runs in turns, on five cores of a quiet machine, the median was 141, 146 and 140 ms at `b87afa50`, and 688, 654 and 752 on 0.3.0. The p99 was 174 to 208, against 1,142 to 1,273.
The cache fills during the run, so a listing took 21 GETs on average. On 0.3.0, whose shards had more runs, it took 30.
