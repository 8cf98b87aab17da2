# Read-ahead from a shared budget

**Status:** in use. The target of 2.3 times is just missed.

## The problem

With `--memory 2GiB`, a cold replay of 1 GB ran at 176 MB/s.

    freshet-lab bench replay --producers 100 --samples 10 --idle-after 2s

A reader fetched ahead by a quarter of the block cache's *least* size, which is 24 MB there. The slowest of its GETs takes 150 ms, so that gives 160 MB/s. The cache itself had 345 MB, since the node had no heads to keep.
And each reader got that quarter, so five of them could evict each other's blocks.

## The options

| Option | |
|---|---|
| 128 MiB for every reader | 440 MB/s in the review's trial. Three readers would overrun the cache. |
| A pool of its own | It would lie unused on most nodes, and no share has 128 MiB to spare. |
| Keep the blocks compressed until they are read | Three times as far for the same memory, but each chunk would wait for its decompression. Not built. |
| **A third of the cache's present limit, divided among the streams that are being replayed** | Chosen. A stream counts for a second or two after its last read, and always gets one chunk. |

## The floor

115 MB ahead allows 770 MB/s. The first chunk takes three round trips, and the full read-ahead begins with the second, which costs 0.4 s of the gigabyte's time. That gives 590 MB/s.
After that, each chunk of 4 MiB is checked, framed and sent in turn.

A node whose heads take their whole share of the caches has 32 MB to read ahead with, and so 210 MB/s.

## The result

In three runs in turns, on five cores of a quiet machine, `b87afa50` replayed 394, 411 and 440 MB/s, and 0.3.0 188, 186 and 192. That is 2.1 to 2.3 times, and 70% of the floor.
The rest was not traced. A chunk takes 11 ms, and the next is read only once it is in a frame. The benchmark's client also keeps the whole gigabyte, in new pages.

## A side effect

A replay counts as load. In one trace, a small cluster went from one writer to three after 2 s of it, and the stream moved in the middle of its replay.
