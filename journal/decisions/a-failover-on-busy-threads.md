# A failover on busy threads

**Status:** in use.

## The problem

`freshet-lab chaos failure-at-peak --variant busy` kept streams away for [2.2 to 5.6 s](the-backlog.md#measurements), where 0.3.0 had needed 1.8 to 2.5 at the same share of the CPU.
We guessed that the survivors only had less room. That is a part of it. But several steps of a failover also got far less than their share of a full thread.

## The trace

A patch to the generator logged each stall of over 0.7 s, with its retries and its last `Server-Timing`. A script read each thread's CPU and the store's counts twice a second. Four nodes of one core took 42,000 to 50,000 appends a second, while the machine was compiling.

| A pause or a cut | Usually | At worst | Why |
|---|---|---|---|
| Until the seal | 1.2 s | 1.3 | |
| The recovery | 0.4 to 0.6 s | 2.0 | Each of its steps queued behind checkpoints and early replays, on the one thread that computes. |
| The adoption | 0.3 to 0.5 s | 4.4 | Of those 4.4 s, 3.9 passed before the marker, in a few calls to the database. |
| The moved streams' heads, the longest `load` | 1.5 to 2.2 s | 4.4 | Not the store: the whole cluster made about 300 GETs of runs. The loads got 64 polls in each round of the thread, and we reckon that a round takes 20 or 30 ms on a node that is behind. |
| The door's queue, on the slowest survivor | 1.5 to 3 s | 4.7 | [Not fixed](#what-is-left) |
| A client that gives up after 3 s | +2 s | +5 s | Its retry waited for a second time. Later appends then waited for that retry at a node which it had never gone to. |

## The changes

| Change | What it gains by itself |
|---|---|
| [The executor](../../crates/admission/src/executor.rs) runs for as long as the thread's other tasks have, up to 10 ms. It is exempt from tokio's budget, beyond which each job would be polled in vain. | The longest `load` of a fault, in nine faults each: 1.5 to 3.2 s before, and 0.2 to 2.1 after. The median fell from 2.5 to 0.5 s. Those runs had all four changes, but no other touches a load. |
| A WAL is fenced on threads of its own, `ThreadPool::Recovery`. | On the compiling machine, from the seal to the commit: 0.4 to 2.0 s in 11 faults before, and 0.3 to 0.6 in 12 after. On a quiet one we saw no difference. |
| [PostgreSQL's calls](../../crates/meta/src/postgres/session.rs) run on their session's runtime. A caller drove its own call, and held the connection meanwhile. Sweeps call from the thread of the compactions, which gets a tenth of a full core. | Not measured. A test shows the blocking. That it caused the adoption of 4.4 s is our reading of the code, since that case came once. |
| [A line](../../crates/door/src/queue/line.rs) whose requests were all cancelled stops waiting for them when a later append comes. | Not measured apart. Before, streams of impatient clients began stalls of 3 to 6 s up to 9 s after a pause, and those of stock clients none after 4 s. |

## Measurements

One build had a switch for each change. Four clusters ran side by side on a quiet machine of 32 cores, and changed cores between three runs. Each had a fixed 52,000 appends a second, which took 62 to 74% of the nodes' CPU, and faults of 11 s.
In the first run the host withheld 5% of the CPU. No answer was wrong, and no healthy node was sealed. These are the longest times away at well nodes, in seconds.

| | A kill | A pause | A cut |
|---|---|---|---|
| Before | 5.5; 3.6; 3.8 | 11.1; 5.3; 8.0 | 7.7; 4.9; 8.0 |
| **The four changes** | **2.4; 2.1; 1.6** | 11.3; 4.9; 5.8 | 12.4; 4.8; 3.4 |
| And a catch-up that sends 3 s of held changes at once, not 1 | 2.9; 2.4; 1.5 | 11.1; 2.9; 7.5 | 8.4; 5.0; 8.0 |
| And a door's turn that grows with the others' round, up to six times | 3.6; 3.9; 1.8 | 10.4; 4.2; 6.3 | 8.1; 4.2; 3.8 |

**So a kill takes half as long. A pause and a cut are not shown to be better, and miss both 0.3.0's times and the scenario's 4 s.** In the first run with the changes, the pause left a p99 of 20 s, against 9 s before, and a tail was 11 s late after it. The clusters differ by more than the
changes do, so three runs cannot say whether that was chance.

The last two rows are `2b7c4336`, and were removed. The growing turn had fewer timeouts in every pause (7,500, 15 and 840 against 22,000, 18 and 4,400), but longer loads and slower kills.

A flood of cold loads now gets more of a thread too. In `noisy-neighbour`, that flood made the others' p99 2.4 and 2.7 times as long, and 5.9 times in one run with the fixed rounds. All three miss the limit of 1.25.
The one run of all floods also had a p99 of 1.6 times under five subjects, and one listing that got 503 beside the tokenless connections. We traced neither.

## What is left

**The floor is the backlog.** A pause holds the victim's streams and the victim's clients, which are 44% of the load, for over 2 s. That is a second of the whole cluster's work. Three survivors of four at 70% are 93% busy without it.
In 0.3.0 fixed costs were probably a larger part of the same share, since it carried a third of the rate.

**One node's own clients bear it.** A node serves its peers' calls before its door's queue. So the survivor with the slowest core had a queue of 2 to 4 s until 8 s after the fault, while another had 30% of its core to spare.
Once clients time out there, the newest lines go first, and patient clients wait until the queue is empty. Relief begins only seconds later.
Row 7 of the benchmarks once had a p99 of 10 s, all in `queue`. One node that was short of CPU would look like that, but we did not run that load, and have not shown it.

**The first answers come just before 3 s,** at 2.6 to 3.4 s after a pause. Clients that give up after 3 s then wait twice. Calls that are parked for an arriving shard are dispatched by stripe and not by age, so the oldest can wait 0.5 s for a load where the mean is 0.2.

**The audit** of the sealed WAL makes 1,350 GETs in the two seconds after the recovery, which took 15 to 20% of one survivor's core. We left it, since a later audit would let a hidden loss be served for longer.

**A cut node's own clients** are away for 10 to 11 s, since their calls wait out their leases of 7 s before the first 503.

Neither a restart of all nor 80 nodes were run with these changes.

## The simulation's slow seeds

Seeds 800055 and 800139 of `--suite peak` are missed times at `d9c80115`, and nothing worse. Both have a quiet load of 70 to 85% of the cores, and a burst of five times that for 3 to 4 s.
The cores stay full for 8 or 9 s after it. Every request that comes 10 s after it is served, but the p99 needs 11 s, and over 14, to fall under a second. With these changes both pass, but any change sends a seed another way, and 800062 misses alike, among 29 seeds.
We did not run the failing seeds of `SlowCore` again. They were missed times too, of [a slow writer that keeps its shards](late-machines.md#what-is-left).
