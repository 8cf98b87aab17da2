# One shared runtime, and no task for a shard

**Status:** in use. [The door](the-door.md) now serves clients on that runtime, and the log's writer [can leave it](thin-links.md).

## The problem

An append passes through an HTTP connection, a relay, a peer link, a stream and the log. Each hop
between tasks costs a wake-up, and each between threads costs cache misses.

## No task per shard

The obvious design gives each shard a task and a queue. Instead, streams lie under 128 locks, picked
by hash, and whichever task holds a call decides it there and then. The answer waits in the open
batch. So a relayed append costs its owner no task, future or timer, a busy shard is not held to one
core, and a split has no state to divide. This was not built the other way; the profile gave no
reason to. At 31,000 appends/s on each node no function took more than 3% of it, locks included,
apart from the kernel's wake-ups and `memmove`. The locks have since become [lanes](lanes.md).

## Shared runtime against a thread per core

What the profile did show was the price of work stealing: the allocator collecting blocks that other
threads had freed, and contention inside `h2` and tokio's task list. `a24d5f2` built the alternative
(`--thread-per-core`): a single-threaded runtime for each core, with each connection staying on one.
`2694f5f` removed it.

    freshet-lab bench steady --nodes 2 --rate 62500 --tailers 20000 --streams 100000 -- --threads 3

| On one quiet machine, alternating | Delivery p99, ms | CPU-seconds per million |
|---|---|---|
| Shared | 157, 162, 165 | 34, 37, 41 |
| Thread per core | 158, 167, 164 | 33, 35, 35 |

| 250,000 appends/s on 8 machines of 4 cores, one run each | Delivery p99 of the four generators, ms | Cores used per node |
|---|---|---|
| Shared | 212 to 245 | 1.3 to 1.7 |
| Thread per core | 309 to 392 | 1.3 to 1.8 |

A thread per core may save a twelfth of the CPU, which is within the noise. On the second set of
machines a network tunnel, checkpoints and merges compete for the same cores, and a thread that loses
its core has nobody to take over its connections. That is the likely cause of the difference, though
those machines are noisy: earlier runs of the shared runtime there ranged from 183 to 420. With no
clear gain and a plausible loss, the simpler design stays.

Checkpoints and merges do run on threads of their own, the merges at a lower priority, because they
compute for a tenth of a second at a time.

## A collapse that was not the runtime's

At 120,000 appends/s on a crowded machine, two runs in four went from a p99 of 170 ms to 6-10 s, with
tens of thousands of producer gaps. `memcmp` in the profile led to the appends that wait for a
predecessor: each arrival scanned the whole pile under the stream's lock, so one slow request on a
busy stream made everything slower. They are now kept in order (`0c961f2`). Whether that was the whole
cause was not shown, since the collapse needed the crowded machine.
