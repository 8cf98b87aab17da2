# Why memory rose for twenty minutes

**Status:** in use.

`bench soak` does the same work every minute, yet its largest node peaked at 323, 515, 565, 729, 704
and 702 MiB in six periods of five minutes. Nothing leaked. Every part had a bound, and crept up to it.
Until the last two sections, figures are from six cores of a shared machine, one run each unless more are
given. The huge pages that are kept at first turn out, [in the end](#it-was-the-huge-pages), to be a mistake.

## What it was

From jemalloc's heap profile and statistics, after twelve minutes, with 380 to 550 MiB resident:

| MiB | | Why |
|---|---|---|
| 180 to 195 | The block cache | Directory blocks of tables that had long been merged away. |
| 110 to 115 | Tables that merges wrote | Whole shards, kept in case somebody read them, in buffers with room to spare. |
| 45 | All else that was allocated | Heads, connections, the log. |
| 40 to 160 | Freed, and not yet given back | Merges' buffers, in the arena of each thread that had run one. |

## What changed

- **A table's blocks leave the cache with the table.** The caches now hold about 30 MiB all through.
- **Only a first merge keeps its records at hand.** Later ones keep their directory, which is what
  wakes a stream.
- **A merge reads its inputs through windows** of 1 MiB, three at a time, and checks block by block.
  That costs GETs: 147 for a GB in `bench replay` against 16, and 8,325 against 4,775 in the
  soak, which adds $43 to the bill for 30 TB.
- **Two merges of history run at once.** Shards fall due together, and six used to start.
- **Buffers from 128 KiB share one arena.**

| | Peak in the first five minutes, MiB |
|---|---|
| Before | 297 |
| The first three changes, with two arenas in all | 181 |
| Four, with huge pages and the usual arenas | 221 |
| All five (kept) | 176 |
| Also giving memory back after 2 s, not 10 | 162 |

The last costs 4% more CPU (below), and its peaks rose just as fast.

The peaks still rose, from 171 to 239 MiB, and on another machine from 209 to 279. That is the
[second part](#the-rest-of-the-rise) of the story.

Reads lost nothing. `bench replay` gave 263 MB/s before and 274 after. In `bench idle --streams 2000000`,
side by side, a cold append's p99 was 1.81 and 1.80 times a bare GET's, and a cold history's 1.97 and 1.92.

## Huge pages

`bench steady --nodes 1 --rate 12000 --tailers 15000 --streams 100000 -- --threads 2`, side by side:

| | CPU-seconds per million appends |
|---|---|
| jemalloc as it comes | 60.6, 62.4 |
| Huge pages, and the shared arena (kept) | 53.8, 54.9 |
| Also giving memory back after 2 s | 56.3, 57.2 |

With huge pages always on, three nodes came to rest after 40 million creates at 140 to 158 MiB each,
which is 11.8 bytes for a stream before taking off what an empty cluster needs. But that memory lay
scattered over 900 MiB of 2 MiB spans, and by default Linux may fill in any span of which one page is in
use. We did not see that happen in seven minutes, on a machine where `khugepaged` had other processes to
visit. It would be some 70 bytes a stream, so a node gives up huge pages after 10 s below a quarter of
a core, and takes them again when it is busy. Starting without them, and taking them only after a busy
second, saved 6%, 3% and nothing in three pairs, so a node starts with them.

## Freed pages

With the changes above, `chaos overload` failed: readers that never read took a node of 256 MiB to 295,
and to 269 in a second run. Giving pages back after 1 s made that 213, so it was freed buffers, and
undoing the shared arena (283) did not help. A node now gives them back at once whenever it is over three
quarters of its limit: 216 and 210 MiB.

## The rest of the rise

For this a node logged jemalloc's statistics and `smaps_rollup` four times a second, and dumped its heap
profile at each new high and low. Up to five soaks shared twelve cores. In MiB, over three nodes, in the
first five minutes and the last:

| | Before: median | highest | After `242bf34`: median | highest |
|---|---|---|---|---|
| Resident | 150, 191 | 189, 247 | 151, 167 | 188, 189 |
| Allocated | 64, 73 | 98, 125 | 65, 74 | 91, 94 |
| Freed, and not yet given back | 23, 45 | 72, 110 | 23, 29 | 59, 54 |
| On huge pages | 10, 18 | 68, 46 | 10, 10 | 76, 24 |

Fragmentation (12 to 14), jemalloc's own tables (9) and the program (17) did not move, so neither they nor
huge pages were to blame. It was merges of whole shards, which fall due together and ran two at a time:
at the peaks, their tables and windows took 20 MiB after two minutes and 42 after twelve. Most of what
showed in the resident size was the freed pages that they left behind.

- **Shards are rewritten one by one while there is time.** A rewrite is due after a third of
  `--reclaim-within`. After five twelfths it may run beside another, so a backlog clears as fast as before.
- **A shard that waits for that still merges its new runs.** It used not to, so they could pile up.
- **No stream waits for another's upload.** Up to 16,384 did, with their blocks, so that rows could be
  written in order. Now a stream that gets an object takes its row at once, and its extents later.
- **Extents in stream objects count towards a table's size.** A shard of long streams made one table,
  however many it had. This was found by reading, and the soak is too short to show it.

| `bench soak` | The largest node's peak in each five minutes, MiB |
|---|---|
| Before | 182, 201, 209, 235, 236, 232 |
| Always one by one (`242bf34`) | 190, 187, 188, 192, 187, 182 |
| That, and large buffers given back at once (not kept) | 160, 171, 161, 165, 163, 166 |
| One by one while there is time (`5cff0a8`, kept), two runs | 178, 181, 176, 187, 187, 196; 168, 177, 174, 179, 178, 186 |

Giving large buffers back at once lowers the line and does not tilt it, and would have every chunk of a
replay fault its pages in. Giving them back after 1 s did not lower the peaks in eighteen minutes.

The last peak is still 1.1 times the first. One merge holds a table, of up to 1/256 of the memory, and three
windows of each input, and the soak's shards take most of its length to reach that size. That this is
where it ends follows from those limits, but see below. Uploading in parts would
save little, since S3 wants 5 MiB in each and these tables stop at 7.6.

It cost little or nothing. Before and after, `bench steady` as above took 41.9 to 45.6 and 40.7
to 45.2 CPU-seconds per million appends, in four pairs. `bench replay` gave 250, 252 and 271 MB/s, and 269,
261 and 297. The soak's requests for 30 TB, without the log, came to $357, and to $369 and $352.

## On eight cores, and for longer

At `4d7f861`, each run alone on a machine of eight cores, the largest node's peak in MiB:

| | |
|---|---|
| `bench soak`, periods of 5 minutes | 195, 235, 223, 241, 232, 241; and 201, 214, 230, 230, 238, 244 |
| With `--duration 48m`, periods of 8 | 213, 227, 239, 245, 250, 249; and 207, 217, 234, 245, 239, 254 |

So here the rise is over a fifth, twice what six shared cores showed, and it was 209 to 279 before. It adds
only 4 to 9 MiB after the first half hour, which fits a limit but does not show one. Our guess was more
arenas, and more pages freed within the allocator's 10 s. That was wrong.

## It was the huge pages

The same probe, on those machines, with each setting alone on one. In MiB over three nodes, in the first five
minutes and the last. *Unknown* is what Linux counts as resident and jemalloc does not.

| | Resident: median | highest | Allocated: median | Unknown: median |
|---|---|---|---|---|
| As it was, with the heap profile on | 186, 219 | 245, 264 | 69, 78 | 40, 57 |
| Large buffers given back at once | 166, 193 | 213, 233 | 66, 73 | 38, 56 |
| That, and the same for one arena that all merges share | 158, 183 | 190, 217 | 66, 73 | 35, 54 |
| Two arenas | 128, 166 | 163, 203 | 69, 76 | 12, 38 |
| Two arenas, and nothing ever given back (to 27 minutes) | 170, 257 | 179, 274 | 69, 76 | 12, 12 |
| **No huge pages** (`0b52645`, kept), two runs | 133, 151; 132, 149 | 164, 178; 164, 183 | 67, 75; 66, 74 | 0, 5; 1, 5 |
| That, and large buffers given back at once | 124, 139 | 162, 174 | 66, 75 | 0, 3 |
| That, with four arenas instead | 124, 137 | 160, 166 | 69, 75 | 4, 7 |
| That, with pages given back after 2 s instead | 117, 135 | 160, 174 | 67, 74 | 0, 5 |

Touching one byte brings in 2 MiB, and `khugepaged` fills in what has been given back. jemalloc knows of neither,
and so never gives that back. It came to 95 MiB at the worst. We had cleared huge pages by looking at how much was
*on* them, which is only about 20 MiB: giving back any part of one splits it, and the rest stays.

By the same token they soon save little time. The tenth that they had saved was measured in short runs. In
CPU-seconds per million appends, side by side, from `bench steady --nodes 1 --rate 25000 --tailers 30000
--streams 200000 --warm-up 80s --duration 40s -- --threads 3`:

| | |
|---|---|
| Huge pages | 42.5, 44.0, 45.1, 45.1 |
| None | 43.5, 43.0, 43.8, 45.2 |
| Huge pages, kept whole by giving nothing back | 41.7, 42.9, 43.8, 43.4 |

The last saves 2%, and its memory rose by half. A quiet machine at ten times the usual load does show a price for
going without, which the message of `0b52645` denies: [6% in a node's first 18 s, and 3% after a
minute](../measurements/baseline.md#without-huge-pages). We pay it, for a third less memory and for none that the budget cannot see.

**An arena for each core** (`8a08d8e`, removed in `4027dfc`) followed from the row with four. Its soaks went from 146, 146
and 145 MiB to 168, 168 and 159, against 158 and 156 to 168 and 168. So it lowers the start and hardly the end, and it
has threads that serve requests share locks with those that merge at a low priority.

**What is left** is in the heap profile. Between merges a node had 43 MiB allocated after two minutes, and 46 to 48
after twenty-five. Two things grew: checkpoints, which stay until the last shard has merged its part, by 4, and
the directories of the streams that the soak adds by 0.7. Both are under the limit for fresh objects. The median rises
more, since the soak rewrites its whole history every 40 s and so a merge is under way ever more of the time.

That this ends is now measured. The largest node's peak, in MiB:

| | |
|---|---|
| `bench soak` at `4027dfc`, periods of 5 minutes | 154, 161, 161, 168, 162, 169; 154, 158, 162, 168, 167, 171; 156, 167, 162, 172, 167, 167 |
| With `--duration 72m` at `8a08d8e`, periods of 12 | 150, 166, 161, 167, 167, 165 |
| With `--duration 90m` at `0b52645`, periods of 15 | 166, 173, 174, 170, 176, 170 |
