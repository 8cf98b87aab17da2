# Fewer trips to memory

**Status:** in use.

**Decision.** A resident stream stays within 512 bytes. The owner fetches only what a visit needs of it, lists of answers do not move as they grow, a small block grows without jemalloc's `realloc`,
and [the runner](gathering.md) rouses no second thread. Together that saves **5% of a batched append, 7% with SSE, 3% with long-polls, and nothing that can be measured over HTTP/1.1.**

## The problem

A batched append cost 1.05 of 0.3.0's CPU and a tenth more memory, and row 2 of [the benchmarks](../../docs/benchmarks.md#cpu-and-throughput) missed its limits by a few percent.

**One cause of the regression is a size.** Salts, annotations, the undo and recent metadata had taken `ResidentStream` from 472 bytes to 528. jemalloc's next size after 512 is 640, and such a block may lie in two pages.
Each append fetches its stream three times: to be decided, to be delivered, and to be freed. That took 8.2% of the profile, against about 7.3% in 0.3.0. An assertion now guards the size.
We had suspected the new features' code. The checks for metadata and the undo do not show in the profile, and the salts had 0.8%.

**The floor** is about 4 µs for a batched append with today's formats and libraries: zstd twice (1.8), the kernel's sockets and the store's client (2), and the check of its JSON (0.3). With SSE it is [about 20](gathering.md#the-problem).

## What each change gains

The machine has no counters, and one binary's runs differ by more than any of these. So each is given as the share of the profile that its functions have, callees included, from
`perf record --call-graph dwarf` over 8 s. Each profile has 11,000 to 13,000 samples, so a difference under 0.3 is noise. The rows overlap where a function allocates.
The loads are rows 1 and 2 at 100,000 and 20,000 appends a second, with two threads, on six cores of a busy machine.

| Change | Where | Batched, % | SSE, % |
|---|---|---|---|
| 504 bytes, one search of the table for the three fetches, and only what the visit needs | `StreamLane::prefetch` | 8.2 to 5.6 | 2.7 to 2.3 |
| A full group of answers is not moved | `HeldAnswers::push` | 1.8 to 0.7 | 0.8 to 0.6 |
| A small block grows by a copy | `ResidentStream::apply`, its chief user | 2.8 to 2.0 | 1.1 to 0.9 |
| The runner listens only between its runs | `futex`, `eventfd`, `epoll_wait` | 7.1 to **7.7** | 10.6 to 9.3 |
| Short cuts for salts and offsets | Their functions | 0.9 to 0.6 | 1.0 to 0.8 |
| A pending call is made only in its turn | `StreamServer::submit`, which includes the first three | 8.8 to 8.3 | 4.3 to **5.1** |

The last row shows no gain of its own. The runner's change was also timed alone, below, and saves 2%. The room that the read barrier keeps for its next answers addresses 0.4% of a long-poll, and was not measured alone.
Fetching a connection and its status ahead came after those runs. Over HTTP/1.1 it takes the door's own functions from 4.5% of the profile to 3.7.

## All together

A quiet machine of 32 cores, with `d9c80115` and these changes side by side, on cores that they swapped between the six runs. The commands are those of rows 1 and 2, with 10 and 15 s for row 1's
warm-up and duration, and 18 and 10 s for row 2's. Row 1 had eight cores for each build, and the others five or six. Every answer was checked.

| µs for an append and its delivery | Before | After | Median of the pairs |
|---|---|---|---|
| Batched | 18.1; 19.0; 18.7; 16.5; 18.6; 16.3 | 17.4; 18.4; 17.7; 15.5; 17.9; 15.0 | **0.95** |
| Its p99, ms | 263; 238; 233; 205; 226; 203 | 246; 221; 211; 202; 232; 195 | |
| Its nodes' mean MiB | 1,086; 1,087; 1,066; 1,050; 1,065; 1,053 | 1,027; 1,044; 1,026; 1,056; 1,027; 1,033 | 0.96 |
| HTTP/2 and SSE | 49.3; 53.8; 46.5; 43.7; 49.7; 42.0 | 46.5; 49.7; 46.7; 40.1; 46.4; 39.2 | **0.93** |
| The same, if the runner listens as before | | 48.2; 50.4; 49.0; 39.0; 47.1; 40.1 | 0.95 |
| Long-polls | 82.2; 83.6; 71.3; 72.0; 71.6; 71.4 | 76.7; 77.8; 72.1; 69.4; 70.3; 72.8 | 0.97 |
| HTTP/1.1 | 95.5; 97.9; 85.2; 86.9; 87.3; 86.4 | 91.9; 95.1; **96.0**; 85.4; 86.6; 86.1 | 0.99 |

0.3.0 did not run here. Multiplied with [the earlier ratios](gathering.md#against-030), a batched append costs as much as in 0.3.0 and SSE about 0.49 of it. **Long-polls, at 0.58, and HTTP/1.1, at 0.56 to 0.69, still miss,**
as do all of the aims. **More than half of the rise in memory remains,** and is not traced.

On six cores of a busy machine, 0.3.0 and `7bbea3c6` ran side by side, with 60,000 batched appends a second to 240,000 streams and two threads. 0.3.0 took 19.2, 16.9 and 18.2 µs, and `7bbea3c6` 17.7, 15.4 and 17.0, which is 0.91 to 0.93.
Its nodes took **5 to 8% more memory.** At so low a rate the regression had been smaller too, so row 1 itself must decide.

## What lost

**A runner for up to three quarters of a thread** (`71eb6a83`) takes in the long-polls' load. That cost 77.1, 79.7, 63.3, 66.2, 62.2 and 65.7 µs, or 0.92 of before, and would about meet their limit.
But its p99 was higher in five runs of six, by 2.5 ms at the median, and it adds nothing to a node's capacity. Latency counts first.

**The allocator's settings,** each side by side with `d26fb34c` on six cores of a busy machine, for 20 s. These are ratios of single pairs.

| `_RJEM_MALLOC_CONF` | Batched | SSE | MiB more for a node |
|---|---|---|---|
| `thp:always,metadata_thp:always` | 0.88; 0.91 | 0.89 | 60 |
| `metadata_thp:always` | 0.93; 0.96 | 0.92 | 35 |
| `metadata_thp:auto` | 1.00; 0.97 | 1.06 | 0 to 15 |
| Larger thread caches, four arenas, and pages kept for 30 s | 0.99; 0.94 | | 90 |
| `hpa:true`, in a build without `MADV_COLLAPSE` | 0.96; 0.99 | 1.08 | 0 |
| A cache of extents, and `cache_oblivious:false` | 0.96; 1.02 | | 0 |
| Slabs of eight pages | 0.99; 0.99 | 0.96; 1.06 | 0 |

Only huge pages gain, and [long runs have shown their price](memory-under-load.md#it-was-the-huge-pages). `metadata_thp:always` deserves such a run. Its cost presumably rises with the number of arenas, and so of cores.

**Huge pages that cost no memory.** A preloaded thread collapsed each 2 MiB of the heap that was wholly resident, every 2 s. It gained nothing (20.8 µs against 20.6), since only 13 to 18 of over 200 such ranges were whole.
jemalloc gives back pages all over the heap. Streams and tails would need an arena of their own.

**Keeping a long-poll's entry** was not built. Making and ending its tail have 2.5% of the profile, and not the 6% that we had estimated.

## What stands in the way

Huge pages save a tenth at once, and the hottest instructions are prefetches, so the time goes into walking page tables. No function of ours has much over 2%.

| Load | Its largest shares, % |
|---|---|
| Batched | zstd 10, the allocator 10, the store's threads 9, sleeping and waking 8, `memmove` 7 from two dozen callers, fetching streams 6 |
| HTTP/2 and SSE | System calls 25, decoding requests 12, the store's threads 12 while the rings are in their first lap |
| HTTP/1.1 | System calls 41, of which 22 are the door's `send`. On loopback that includes the client's half of TCP, and waking the client. |

The aims need fewer tables on an append's path, or the tables in huge pages. [A guided build](guided-by-a-profile.md) saves a quarter, and the image can now take one through `--build-context`. No container has been built.
