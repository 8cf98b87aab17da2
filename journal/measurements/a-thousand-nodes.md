# A thousand nodes

    freshet-lab bench scale --nodes 1000 --duration 4s [--freeze] [--json]

The nodes (`--threads 1 --memory 64MiB`, nothing else set) start together on one PostgreSQL behind
PgBouncer in transaction mode. They balance, rest, and take 2 checked appends/s each. Then a tenth
are killed in one instant, and a stream in every lost shard is written at that instant.

All of it ran on one machine of 32 cores that had other work too. The nodes run under `nice`, or
PgBouncer's one thread would get a thousandth of a busy machine. Pairs are at rest / under load.

| Nodes | 10 | 100 | 1,000 |
|---|---|---|---|
| All joined, s | 0.5 | 0.7 | 3.1 |
| Balanced, s | 5.3 | 8.3 | 67 |
| Shards for each node | 12-13 | 10-11 | 16-17 |
| SQL statements/s | 199 / 207 | 1,444 / 1,515 | 2,937 / 3,211 |
| PostgreSQL, cores | 0.05 / 0.05 | 0.37 / 0.38 | 0.72 / 0.94 |
| PgBouncer, cores | 0.02 / 0.02 | 0.10 / 0.11 | 0.22 / 0.24 |
| A node, thousandths of a core | 11 / 15 | 7 / 11 | 3.5 / 6.8 |
| A node, resident MiB | 14 / 15 | 15 / 15 | 19 / 18 |
| Shards lost | 13 | 103 | 1,641 |
| **Longest that a stream was out, s** | **1.0** | **1.3** | **4.5** |
| Balanced again, s | 1.6 | 3.1 | 8.7 |
| Wrongful seals | 0 | 0 | 0 |

Each column is one run. The one other such run of 1,000 on this code gave 4.6 s. With the 100 frozen
instead, so that only their silence tells, it was 6.4 s. Neither had a wrongful seal.

## What broke

Before these changes 100 nodes were well (1.3 s). 300, on 12 contended cores and without `nice`
between them and the database, took 10.2 s and went on to seal each other 630 times. After the first
five changes, and with `nice`, they took 1.6 s. Those five went in together, and were not measured apart.

| What grew | Now |
|---|---|
| Every node with a link to a dead one surveyed all nodes, three times a beat. | Its two predecessors do, and again only when it could have been silent for long enough. |
| Simultaneous recoveries all chose the same lightest heirs, and the order in which nodes come to help was much the same for every sealed node. | Both draw lots. Heirs are the lightest of 32 nodes, or of two for each shard. |
| Each split moved the whole map, on every node, and sorted the owner's holdings. | One pass for each command. |
| Idle links were pinged five times a second, each on its own timer. | More rarely as the cluster grows, and in step. An idle node of 300 went from 10.5 to 6.4 thousandths of a core. |
| One stall in a survey had a node probe the store until its next survey, 20 s later. | For 3 s. The three oldest nodes survey at every beat. |
| **At 1,000 the cluster never balanced.** One command of 16,000 moves, read by every node, held up the heartbeats, and 761 nodes were sealed in a second. | At most 2,048 plans are in flight, grouped by heir. |
| A node that lost several neighbours was sealed as isolated, since their last beats still looked recent. | A beat must be more recent to count, and a peer that refuses is reported later. |
| **Two of three losses of 100 became a collapse.** After 250 ms without an answer from SQL, each node fetched the whole map from three peers, four times a second. That took the machine's last cores, so SQL stayed slow. | The wait grows with the cluster, to 2.5 s. Held calls also ask for news less often. |

## What is left

- A start of 1,000 at once takes a minute to balance: ten rounds of splits on the few first nodes,
  and then eight of moves, each waiting for loads to be reported.
- Nothing damps a cascade. If the nodes or the database are starved for over 3 s, seals make more
  work, which makes more seals. The causes that were found are gone, but the loop is still there.
- Each adoption lists every node's mark, and each change copies the map on every node. Both are
  small at 1,000 nodes, and grow with the square of that.
