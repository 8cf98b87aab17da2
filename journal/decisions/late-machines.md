# Late machines

**Status:** in use. It adds a second signal to [relief](slow-nodes.md), and ranks the standbys.

## The problem

[On 80 shared machines](../measurements/where-the-time-goes.md#at-afd8a101) the delivery p99 was 1,230 ms. One writer of 18 had lost 2.2 of its 4 cores to its host, and kept its shards for 90 s while 62 nodes stood by.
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

**A wrong guess** was that the sleeper shows everything. Linux prefers it to busy neighbours. Beside ten busy loops it was 1.0 ms late, while the request threads waited 8.7 ms for the core.
So since `53eccb00` no wake-up counts as prompter than theirs.

## The rules

They are in [`wake_delay.rs`](../../crates/core/src/cluster/wake_delay.rs) and [`relief.rs`](../../crates/core/src/cluster/relief.rs).

- **A writer is compared with the better quarter of the other writers, and with the very standby that would succeed it.** The first shows what owning does to a good machine. The median would keep two late writers of three.
- **The excess over the limit is summed over time.** A move delays its streams too, and the hosts' load changed every 10 to 30 s. So a small excess must last long, and a large one 3 s.
- **All figures are from one reading of the heartbeats,** so a stall of all machines is no one node's trouble.
- **Work is taken by an average of 2 s, and given by the worse of that and one of 20 s.**
- **A replaced writer's shards move at once** if it has up to a quarter of `--writer-load`. Otherwise they are paced.
- **Nodes that are well again without their shards limit further replacements** to a third of the writers in 100 s, since their load may have been the cause.
An only writer that is late by its own work, and yet under half busy, is therefore replaced every 100 s. No run has shown one.

## On one machine

Six nodes and three writers shared four cores, with 6,000 appends a second, and thresholds of 1 ms and 4 s. Each row is one run of a development build, but for the release build of `e2e107db`.

| Trouble | Build | The wake delay there; elsewhere, ms | Handed over after | Delivery p99; the longest, ms |
|---|---|---|---|---|
| A writer is stopped for 15 ms of every 25, for 37 s | `e2e107db` | | Never | 232; 309 |
| | `1608c37c` | 5.7; 0.2 | 5 s | 239; 1,223 |
| All six are | `1608c37c` | 5.1 to 6.4 | Nothing moved | 284; 518 |
| Ten busy loops share a writer's core, for 22 s | The sleeper alone | 1.0; 0.3 | Never | 255; 373 |
| | `53eccb00` | 6.1; 0.8 | 5 s | 444; 1,040 |

**These show that it acts, and no gain.** A writer with so little load hardly suffers, and within half a minute the move of a third of all streams costs more than it saves.

## On 80 machines

The first version ran under the brief's load, on quieter hosts than before. The quiet p99 was 283 ms, so the hosts and relief share that gain, in unknown parts. These are medians of 2 s windows.

| Wake delay, ms | Under 0.25 | 0.5 to 1 | 1 to 1.5 | 2 to 3 | 3 to 5 | 5 to 8 |
|---|---|---|---|---|---|---|
| A writer's PUT, ms | 97 | 102 | 109 | 124 | 138 | 213, in one window |
| An append that a standby relays, ms | 180 | 185 | 187 | 194 | 213 | 236 |

| What it showed | Now |
|---|---|
| Of 33 writers one was replaced every 20 s, and its streams were away for 1.5 s. Of 137 spells over 1.5 ms, 108 ended within 6 s. | The limit is 1.5 ms, not 1, and twice that is borne for 8 s, not 4. By then about as many appends have passed 300 ms as in a move. |
| Each of those moves restarted the wait before writers are removed, so 33 stayed for good, at $14,500 a month. | The wait runs on. |
| One standby got 28,000 appends a second at once, and its cold loads kept streams away for 9.5 s. | Such a writer's shards are paced. |

With those changes, `b87afa50` ran on other hosts. The writers fell to 18 by themselves, at $8,300, but **the p99 was 451 ms,** and the longest wait 2.3 s. Near the p99 an append spent 238 ms in `wal`, 63 in `relay`
and 103 outside the node, where the first run had 222, 37 and 18. So most of the difference lay in generators or before the door. Whether the higher thresholds added to it was not traced.

## Fewer writers, with more batches

Writers shared 333 batches a second at that load, with 25 each at least. So 18 cut 450, and fewer would have been cheaper but no quicker. They now share 420, however few they are.
With 450, nine writers gave a p99 of 272 ms for $8,560, and 33 gave 283 ms for $14,500. The nine were 77% busy, and became 11. So the rule for their number is unchanged.

## What is left

- **A starved writer among busy ones is not relieved if there is no standby.** Its clients' retries make all nodes look full, and it may even be given shards, since it serves few requests.
  In `--suite peak`, 2 of 20 seeds of `SlowCore` miss their p99 for that, as they did before: 69 and 125 at `4898a23a`. Simulated machines report no wake delay, except on the rig.
- A replacement costs its new writer a ring's first lap, which is 1,382 PUTs.
