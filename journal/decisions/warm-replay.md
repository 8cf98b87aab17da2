# Warm replay

**Status:** in use.

The target was to replay cached records twice as fast. It is met for several readers at the owner, in most runs. It is missed for one reader, and
for relayed reads.

```
freshet-lab bench warm-replay --nodes 2 --memory 8GiB --idle-after 2s --duration 1500ms --readers 4
```

Each reader goes through a stream of 32 MB again and again over HTTP/1.1, and compares every byte. All figures are of `release` builds on
a shared machine of 32 cores, with a load average of 30 to 150. So speeds are low and vary widely. Builds ran side by side, and only
figures in one table, or in one row of the options, can be compared.

## A wrong guess

A chunk of 4 MiB was copied whole into a new buffer before its first byte was sent, and that copy led the profile. Removing it changed
nothing: 0.73 GB/s before and after. The same 0.7 to 0.75 came back in run after run, whatever the load, which no shortage of CPU
would do.

It is one chunk in 5.5 ms. Each chunk waits at the read barrier, and a node began a check only every 4 ms, rounded up by its timer.

| Option | |
|---|---|
| No check for a read that ends before the tail | Wrong. A node that was paused would serve a stream that has since been deleted. |
| Larger chunks | Every pool that a chunk passes through would need more memory. |
| Check more often, always | Small reads would share each query less, and so cost more CPU. |
| **An answer of 1 MiB hurries the check** | Chosen. It costs at most two queries for each such answer. |

The cluster's limit of 10,000 queries a second still holds. So from 40 nodes on this gains nothing, and one reader gets one chunk in
0.1 ms times the number of nodes: 500 MB/s on 80 nodes, and 40 MB/s on 1,000.

## Copies

With the check hurried in both builds, these rows compare joining a chunk at once with joining it in steps of 256 KiB while it is written.
The steps left records from 8 KiB uncopied. Each cell is GB/s, and then the nodes' CPU-seconds per GB, for a binary stream at its owner.

| Readers; load | 100 B, at once | 100 B, in steps | 64 KB, at once | 64 KB, in steps |
|---|---|---|---|---|
| 1; 59 | 0.83; 0.77 | 1.03; 0.83 | 1.04; 0.49 | 1.59; 0.45 |
| 1; 67 | 0.60; 0.87 | 0.51; 0.90 | 0.87; 0.53 | 1.06; 0.49 |
| 1; 91 | 0.81; 0.73 | 0.71; 0.81 | 0.92; 0.50 | 0.88; 0.49 |
| 4; 32 | 2.86; 0.81 | 2.90; 0.89 | 5.78; 0.52 | 7.02; 0.42 |
| 4; 48 | 2.13; 0.66 | 2.53; 0.76 | 3.46; 0.49 | 4.88; 0.46 |
| 4; 106 | 0.95; 0.81 | 0.88; 0.73 | 1.50; 0.45 | 1.67; 0.41 |

Small records gained nothing that repeats, and mostly cost more CPU. So the steps were removed. A chunk whose records average 8 KiB is
written from where it lies, with vectored writes, and any other is joined at once, as before.

Such a response keeps its records' buffers alive, and is charged only its own length. So a span that is a part of an append, or under
seven eighths of a block, is copied first.

Decoding records' lengths by hand was also tried. In a loop of its own it took 1.65 ns a record, and the codec 1.62, so it was removed.

## Relayed reads

A large answer crossed a link in slices of 16 KiB, each with a system call and a wake-up at both ends. Slices now double up to 128 KiB
for as long as each is written within 1 ms, and fall back at the first that is not. On a slow link the kernel's buffer takes the first
few at once, so an update can wait behind one larger slice. Both ends also size their buffer for the whole answer at the start.

## The result

GB/s, and then CPU-seconds per GB, at a load average of 64 to 75. In the runs marked *, the node also fetched from the store.

| | 1 reader, before | After | 4 readers, before | After |
|---|---|---|---|---|
| 100 B, binary, at the owner | 0.64; 0.87 | 0.83; 0.78 | 0.95; 0.84 | 1.27; 0.75 |
| 100 B, JSON, at the owner | 0.35; 0.96 * | 0.78; 0.76 | 0.97; 0.75 | 2.43; 0.72 |
| 64 KB, binary, at the owner | 0.67; 0.58 | 0.97; 0.52 | 1.54; 0.59 | 5.98; 0.44 |
| 64 KB, JSON, at the owner | 0.77; 0.69 | 0.91; 0.54 | 1.52; 0.55 | 4.29; 0.43 |
| 100 B, binary, relayed | 0.33; 2.46 | 0.42; 2.09 | 0.41; 2.27 | 0.55; 2.06 |
| 100 B, JSON, relayed | 0.30; 2.43 | 0.39; 1.95 | 0.61; 2.53 | 0.67; 2.27 * |
| 64 KB, binary, relayed | 0.36; 2.06 | 0.44; 1.65 | 0.75; 2.20 | 1.10; 1.63 |
| 64 KB, JSON, relayed | 0.37; 2.38 | 0.51; 1.99 | 0.74; 2.06 | 1.20; 1.65 |

At a load average of 30, four readers at the owner went from 1.14 and 1.19 GB/s to 2.92 and 4.41 for 100 B, and from 1.30 and 1.56 to
2.61 and 6.97 for 64 KB. With `--http2` they went from between 1.15 and 1.46 to between 2.70 and 3.73. The small records above were appended 100 at a
time. With one in each append (`--append-size 100B`), binary ones went from 0.85; 1.60 to 1.67; 1.37.

At the owner, the largest costs of large records are now the kernel's: its copy to the socket, and waking the reader. Small records add
about 14% for walking the block to count them, and 17% for joining them. A cached block is neither checked nor decompressed again.

One reader does one thing at a time: it asks, waits for the check, and receives. A relayed answer is still copied four times outside the
kernel: to encode it, into a packet, out of the packet, and to decode it. One task at each end does that for all of a link's readers.
