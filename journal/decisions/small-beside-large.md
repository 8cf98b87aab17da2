# Small appends beside large records

**Status:** in use, with no new format. Small appends still share their batches with large ones, and real processes miss the target of 350 ms.

## The problem

Beside 300 MB/s of large records, small appends had a p99 of 633 to 711 ms, and 180 on a quiet node. Each request to the store gets 80 MB/s.

    freshet-lab bench large-failover --bandwidth-mb-s 80 --rate-mb-s 300 --duration 12s

**We had blamed the transfer,** and [had found](large-records.md#why-small-appends-are-slower-and-the-failover-longer) that smaller batches made it worse. But the transfer sets only the median.
The tail is the 1% of PUTs that fail. A batch of over 2 MiB had just the two objects that it needs, so each failure held up every later batch for a whole retry. At 100 PUTs a second, that happens once a second.

## The floor

A short script drew the store's latencies and failures for 400 s of batches, with no CPU time. An object holds as many batches as a batch has copies.

| Batches a second | Copies | Window | p50; p99 in ms | |
|---|---|---|---|---|
| 50 | 2 | 32 | 296; 778 | As it was |
| 100 | 2 | 32 | 220; 698 | |
| 100 | 2, and another as soon as a PUT fails | 32 | 214; 435 | Not built: the failure shows only after a whole PUT |
| 50 | 3 | 32 | 348; 463 | |
| 80 | 3 | 32 | 256; 320 | |
| **100** | **3** | **32** | **228; 386** | Chosen. Two failures close together fill the window. The node's own hedges cover those, which gives 274. |
| 100 | 4 | 32 | 253; 303 | |
| 150 | 3 | 64 | 190; 235 | A failover would wait for twice as many fences, on every cluster |
| 400 | 4 | 128 | 143; 179 | |

So one ordered WAL with a window of 32 cannot reach 200 ms. Keeping large values out of the WAL can: the review's trial had 178 to 187. It needs a new kind of object in recovery, backups, rebuilds, collection and erasure, and was not built.

## What was built

1. **A third copy.** A batch also goes into the second object after its own, if that stays under 16 MiB. Three full batches do not fit, so a writer at its capacity sends two copies as before. Congestion and lag stop it too.
2. **A batch for each megabyte,** up to 100 a second. The rate is set anew after 32 MiB, and not only after a second.
3. **Keys follow that rate.** A writer made keys for 2 s of 50 batches a second. At 100, their ration held it to 70 for a ring's first lap.

The protocol has always let an object carry any batches that are not durable, and none of its rules depends on how far ahead keys are made. So the model is unchanged.

One node on a simulated clock, one run each. Its store's failed PUTs store nothing, and 8 to 12 s meet only some ten failures, so these p99s are rough:

| | p50; p99 in ms |
|---|---|
| As it was | 289; 361, in a run that met few failures |
| 85 batches a second alone | 258; 466 |
| Third copies alone | 351; 410 |
| Both | 285; 387 |
| Both, and keys further ahead | 253; 332 |
| **The same at 100 a second** | **228; 291** |
| 150 a second, with a window of 64 | 193; 295 |

## What it costs

Between about 50 and 500 MB/s, a byte is uploaded four times and not three, the checkpoint included. PUTs cost up to $650 a month more for each such writer, which is a tenth of keeping one month of its records at 100 MB/s.

**It made the failover slower,** from 3.4 s to 5.4 in one pair of runs at 150 MB/s, on busy cores. A recovery fetched every object, and so every copy.
Its first read of an object already shows which batches that holds. So it now fetches only enough objects to hold each batch once: every third, or every second where there are two copies.
To the sealer the others are requests that have yet to be answered. They are fetched if no object is known to hold the next batch, or a fetch has taken 1 s.

## The result

Three runs of `b87afa50` in turns with 0.3.0. Two nodes, the store and the load shared nine cores, beside other benchmarks.

| | Small appends' p50 in ms | p99 | The failover in s |
|---|---|---|---|
| 0.3.0 | 656; 334; 403 | 1,463; 805; 1,192 | 8.3; 7.6; 6.6 |
| Now | 334; 331; 254 | 839; 798; 367 | 5.8; 6.2; 5.3 |

**Only the third run is near the simulated 228 and 291.** In the others the median is that of full batches with two copies, so the writer was probably behind, and 400 to 590 MB awaited a checkpoint.
Whether the shared cores, the stand-in's new pages or the node held it back was not traced. 0.3.0 also did far worse here than in the review.

**The cores were not the cause.** With 14 cores of a quiet machine, `d9c80115` had a p99 of 972, 740 and 377 ms, and 0.3.0 of 1,126, 1,090 and 1,327. The medians were 450, 282 and 257.
This load is within a fifth of [what checkpoints can take](large-beyond-capacity.md#with-more-cores). A writer that lags also stops its third copies, so a failed PUT stalls it again. We suspect those two, and did not trace this command.

A trial lost no record in five failovers with lost, torn and hung objects. On nodes of 1 or 2 GiB, its burst of 170 MB was served again after 7.4 to 7.7 s, and on 0.3.0 after 5.6 to 6.6.
By arithmetic, such a node has room to fetch only one object of 14 MB at a time.
A reading shows a second cost. A reader without room still takes the *last* object with the next batch, drops that object's later batches, and reads them again.
`choose_for` should take the first object unless a later one fits. [It now does](recovery-memory.md#large-records).
