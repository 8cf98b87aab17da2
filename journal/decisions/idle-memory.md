# What an idle stream costs in memory

**Status:** in use.

**The target** is 16 bytes. The design needs 2.3 for the filter and a little for the sparse index, so
this looked safe. `freshet-lab bench idle` measures what the operating system sees: the nodes'
resident memory after 40 million creates, less that of an empty cluster.

| | Bytes per stream | After every node was replaced | Of the first, in caches |
|---|---|---|---|
| First run, on mimalloc | 64.7 | 16.9 | 9.4 |
| A thread that makes mimalloc collect, in ranges from 64 KiB; an idle node drops its cached blocks | 17.3 | 11.0 | 2.6 |
| **jemalloc with background threads** in place of mimalloc and that thread | **7.6** | **5.0** | |

One run each, on three nodes of one machine of 8 cores.

Almost none of it was ours. Heads are made on the threads that serve requests and freed on the one
that evicts, and the likely story is that mimalloc leaves such blocks with the thread that made them
until that thread runs, which on an idle node is never. jemalloc gives pages back from threads of its
own.

The worry was CPU. Eight alternating pairs of runs on four machines (`bench steady --nodes 2 --rate
62500 --tailers 40000 --streams 100000 -- --threads 3`) gave 37 to 50 CPU-seconds per million appends
with mimalloc, and 35 to 51 with jemalloc, with means of 44.0 and 44.5. The means of their p99s were
176 and 180 ms. That was too quick a verdict: side by side on the same cores, jemalloc later cost 9%
more in four runs of four, all of it for want of huge pages (`cost-per-append.md`). Those runs were
short, and in longer ones huge pages saved nothing (`memory-under-load.md`).

**Sixteen bits in the filter, not eight.** Creating a stream asks the filter of each of some 15 runs.
With 8 bits, one create in 17 would wait for a GET, and its p99 would be twice an append's. With 16 it
measures 0.97 to 1.01 times an append's.
