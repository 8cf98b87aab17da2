# The target load, on eight machines and on eighty

Eight nodes of 4 cores, a store and PostgreSQL, each on a virtual machine of its own, and four more for
the load. Their network is a tunnel in user space that took about one of each node's four cores, the
hosts took up to 12% more, and a plain TCP probe saw it stall for 200 to 500 ms several times a minute.

    freshet-lab bench bulk --urls ... --first F --streams 9500000 --appends 0        # on each of four
    freshet-lab bench steady --urls ... --share I/4 --seed S --rate 250000 --tailers 300000 --streams 2000000

## What happened

| Run | Delivery p99 | |
|---|---|---|
| 25 to 35 s, six runs on early commits | 183 to 420 ms for each generator | 1.2 to 1.7 cores for each node; $5,400 a month in requests |
| 10 minutes among 38 million idle streams, `4846e8b` | **689 ms, 4.5 times a bare PUT's** | All 150 million appends were taken. The read-back then failed: see below. |
| A kill at that load, three runs | **9 to 106 s** | Every record read back right. The dead node's shards were served again in 1.1 to 1.3 s, where the logs were read. |

The idle streams were created at 1.1 million a second. The same load for each node on loopback gave
1.05 to 1.1 times a bare PUT's p99 on one quiet machine, and 2 to 3.5 times on a slower one. So the
p99 is a matter of spare CPU, and here there was none. Long runs add merges of whole shards.

## Three failures that only this showed

**Cold reads starved the log.** Reading 2 million streams back let each node start 1,024 GETs. They
filled the way to the store, timed out, and reconnected in a storm (15,000 repeated SYNs on one node).
The log's PUTs stalled behind them, and the one node whose probe got through sealed five others. There
are now 256 GETs at once, and when most nodes are stalled they get 5 s before any is sealed. The
10-minute run has not been repeated since.

**Busy nodes were sealed as silent.** The load generator sends all of a dead node's traffic to the next
one, which then has twice its share. Its heartbeats waited in one queue with the requests. They now
have a thread and a connection of their own.

**Then they were sealed as stalled, or as isolated,** since the log's writer and the links to peers wait
in that queue too. `8e1e8e1` gave clients' requests a runtime of their own. In one run
nobody was sealed wrongly any more, but the backlog took 120 s to clear against 49, and p99 was over a
second before the kill, on hosts that had grown busier. `c484d2d` took it out again.

What ended it is in [overload.md](../decisions/overload.md). No run gave a wrong answer.

## Eight nodes again

Each node now had four cores of a machine of eight, so that the tunnel ran elsewhere, as a network card
would. There were 38 million idle streams, and one node was killed 30 s before the end. The figures are
those of the four generators, and include the kill. Every record read back right.

| Commit | Length | Delivery p99, ms | Over a bare PUT's | The longest wait | Cores for each node | Requests a month |
|---|---|---|---|---|---|---|
| `e074754` | 270 s | 178 to 191 | 1.2 to 1.3 | 4.0 s | 1.5 to 2.4 | $5,417 |
| `6dd4d64` | 600 s | **257 to 321** | **1.6 to 2.0** | 2.8 s | 1.7 to 2.5 | $5,349 |
| `09b2efd` | 600 s | 161 to 163 | 1.06 to 1.07 | 2.1 s | 1.2 to 1.7 | $5,478 |
| `4d7f861` | 600 s | 162 to 163 | 1.07 | 2.0 s | 1.2 to 2.4 | $5,465 |

No live node was sealed. The hosts were far busier in the second run: they withheld 51 to 795 CPU-seconds
from each node's machine, against 1 to 66 in the first and 1 to 160 in the third. So the third's gain
is in good part the hosts'. The same load for each node on loopback, with a
quiet host, gives 1.01 to 1.03 ([baseline.md](baseline.md)).

The profile of a node at this load is flat. HTTP takes 62% of its time, the owner and the links 31%, and
checkpoints and merges 7%. The kernel has 23% across all of them, half of it waking threads. No function
of ours has 3%.

## Eighty nodes

Eighty machines of two cores, eight generators and one store, with a kill and a pause of 20 s, and no
idle streams. The nodes used under half a core each, and their tunnels as much again. **The network and
the one store were the limit**: a median delivery took 160 to 186 ms, where eight nodes take 105 to 120,
and the hosts withheld a fifth of the time that the store's machine asked for.

| Run | Delivery p99 of seven generators, ms | The longest wait for an append | Read-back |
|---|---|---|---|
| 120 s | 446 to 678 | 5.0 s | **Failed:** it congested the store, and the cluster did not recover |
| 70 s, with [the throttle](../decisions/overload.md) | 527 to 873 | 3.8 s | Right |

The eighth generator has the busiest stream, with 2,900 appends/s and at most 512 in flight. At that
latency it cannot keep up, and fell 16 and 27 s behind.

**Capacity** could only be compared as CPU, with one core for each node and `--zipf 0.5`. At 5,000
appends/s and 3,750 tailers for each, an append cost 102 µs among 8 nodes and 96 among 80. At 8,000 the
eight went on, at 75 µs, and the eighty's run did not finish; their cores were half idle. So the ratio of
the most that they can take is **not known**. Making each link wait longer when there are many, up to
5 ms, changed nothing (96 against 97 µs), and was not kept, though the second run above had it.

**Batch calls at full speed** on the eighty failed: the store could not take the bytes, and 66 nodes were
sealed. That led to the last section of [overload.md](../decisions/overload.md), and was not repeated.
