# Late machines

**Status:** kept. It adds a second signal to [relief](slow-nodes.md), and ranks the standbys.

## The problem

[On 80 shared machines](where-the-time-goes.md#at-afd8a101) the delivery p99 was 1,230 ms. One writer of 18 had lost 2.2 of its 4 cores to its host, and kept its shards for 90 s while 62 nodes stood by.
Relief went by how busy the request threads are. A thread that waits to be woken is not busy, and a standby is never busy enough to show anything.

## The signal

That run's samples have several candidates. These are means over 80 s of its steady load, and of the first run's.

| Machine | A PUT, ms | Cores withheld | A request thread's wait in the run queue, ms | The latest of 50 naps, ms |
|---|---|---|---|---|
| The slow writer | 222 | 2.25 | 1.35 | 27 |
| The next worst | 124 | 0.88 | 0.58 | 7 |
| A middling one | 105 | 0.39 | 0.32 | 4 |
| The best | 98 | 0.02 | 0.08 | 1 |
| A writer of the first run, short of CPU by its own work | 112 | 0.15 | 0.41 | 6 |
| The worst standby, whose clients' appends took 317 ms and not 240 | | 2.47 | 0.84 | 27 |
| The best standby | | 0.04 | 0.01 | 0 |

| Signal | Verdict |
|---|---|
| The host's steal | Only some hypervisors tell it, and it misses quotas and neighbours in the same kernel. Half of the standbys had lost over 0.7 cores without harm. |
| The wait in the run queue | It is Linux's alone, and misses a process that is stopped or throttled. |
| A writer's PUTs against its peers' | A standby has none, and the store's own scatter is 120 ms. |
| The lateness of the runtime's timers | They are rounded to a millisecond, and on the request threads they mostly measure the node's own load. |
| **How late a thread wakes that only sleeps** | Chosen. A PUT takes about 96 ms and 4.5 times the last column, whatever the cause, and standbys show it too. It costs 40 wake-ups a second. |

## The rules

They are in [`wake_delay.rs`](../crates/core/src/cluster/wake_delay.rs) and [`relief.rs`](../crates/core/src/cluster/relief.rs).

- **A writer is compared with the better quarter of the other writers, and with the very standby that would succeed it.** The first shows what owning does to a good machine. The median would keep two late writers of three.
- **The excess over the limit is summed over time.** A move delays its streams too, and the hosts' load changed every 10 to 30 s. So a small excess must last long, and a large one 2 s.
- **All figures are from one reading of the heartbeats,** so a stall of all machines is no one node's trouble.
- **Work is taken by an average of 2 s, and given by the worse of that and one of 20 s.**
- **A replaced writer's shards move at once.** Paced, they took two or three rounds.
- **Nodes that are well again without their shards limit further replacements** to a third of the writers in 100 s, since their load may have been the cause.
