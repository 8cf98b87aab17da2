# Large records beyond capacity

**Status:** in use. The targets of three times and of 700 MB/s are missed.

## The problem

Offered 1,000 MB/s of records of 1 MB, a node of 8 GiB took 87 to 129. [The producers' resends](clients-in-their-surroundings.md#bug-557-resends-beyond-capacity) were half of that. Which pool began the refusals was not known.

    freshet-lab bench large --cores 0 --bandwidth-mb-s 80 --rate-mb-s 1000 --duration 10s --streams 16 --record-size 1MB -- --threads 4

## The cause

**We looked for 429s, and there were none.** The benchmark now reports the refusals by their reason, and all were zero. But 1.36 items were sent for each record.

Large calls often overtake each other, and the owner keeps an early append until its predecessor comes. It kept no item of a batch call once the memory for requests was half full, since one such item can hold up a thousand others.
Beyond capacity, large calls always fill three quarters of that pool. So every early append was refused as a gap, and so were all behind it, and each was uploaded again.

An item of 192 KiB or more shares a producer's call with few others. It may now wait, within the same limit as a single append.

| One run each, with everything on four busy cores | Items for each record | MB/s |
|---|---|---|
| Without that change | 1.36 | 205 |
| With it | 1.01 | 331 |

The benchmark does keep its 512 MiB in flight: at 246 MB/s it took 2.1 s to drain.

## The floor, and what stands in the way

| Limit | MB/s |
|---|---|
| Four cores, at 4.4 s for a GB | 900 |
| A window of 32 batches of 7 MB. An object of two takes 175 ms to transfer, the slowest PUT 150 more, and each second a failure stalls the window. | 530 to 620 |
| The WAL's 860 MB, where a record stays for 1.3 s or more: its checkpoint fills, and then makes two uploads with a blank each, and a listing | About 600 |

One node on a simulated clock, where CPU takes no time, with 400 MB in flight. One run each:

| | MB/s |
|---|---|
| **As built** | **503; 520** |
| Room for eight checkpoints at once, and not three | 597 |
| That, and batches of 12 MiB while the writer is behind (`3cd34d56`, which also has this measurement) | 498 |
| Eight checkpoints, and a window of 64 | 632 |

Eight checkpoints could take 1 GiB, where their share is 400 MB. A wider window slows every failover. Neither reaches 700, so neither was kept. More memory, or another writer, is the way to more.

## The result

Three runs of `b87afa50` in turns with 0.3.0. The node, the store and the load shared nine cores, and both servers had today's client and benchmark.

| | MB/s | Items for each record | The node's CPU for a GB |
|---|---|---|---|
| 0.3.0 | 245; 316; 346 | 1.25 to 1.34 | 5.8 to 6.3 s |
| Now | 349; 374; 369 | 1.00 | 4.2 to 4.8 s |

**That is 1.2 times, and the target of three times is missed.** It is about three times the review's 87 to 129, but the mended client gave most of that, and 0.3.0 gains from it too.
The figures include the start and 1.4 s of draining. The rest of the way to the simulated 510 was not traced. On busy cores, two fifths of a profile was the stand-in store clearing new pages.

## With more cores

**More cores change nothing.** With 12 cores of a quiet machine, `d9c80115` took 363, 367 and 356 MB/s, and 0.3.0 237, 340 and 279. The node used under two cores.

A line for each cut and each step of a checkpoint, in one run on busy cores, showed two limits:

| Limit | Seen | MB/s |
|---|---|---|
| Three checkpoints at once | Each has 131 MB, and takes 0.7 s to upload and 0.3 s to prove. It then waits for those before it. That is 1.2 s in all. | 330 |
| The WAL's memory, of which appends may fill 735 MB | A record stays for 0.4 s in the window, 0.2 s until its checkpoint is full, and those 1.2 s. | About 400 |

The window also stood still for 0.4 to 0.6 s at a time, three times in 7 s, as it does behind a failed PUT.

So more checkpoints at once could gain a fifth at most. Six of 64 MB gave 265, 339 and 255 MB/s against 298, 130 and 293 on a busy machine, which shows nothing, and were not kept.
700 MB/s with 8 GiB needs a record to leave memory within 1 s. That takes blanks that are made ahead for stream objects, or large values that are uploaded once, outside the WAL.
