# The target load on eight machines, and why it is not carried yet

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
in that queue too. This is open. `8e1e8e1` gave clients' requests a runtime of their own. In one run
nobody was sealed wrongly any more, but the backlog took 120 s to clear against 49, and p99 was over a
second before the kill, on hosts that had grown busier. `c484d2d` took it out again.

## What is left

A saturated node does not shed load until its memory is spent, and by then its queue is seconds long.
It should refuse by how long its tasks wait. Retries make it worse: a pipelined append that waits more
than 1 s for its predecessor is refused, and these runs had up to 8.6 million such. Until that is done, a
cluster that runs near its CPU limit can miss the 10 s of P4 after a failure. No run gave a wrong answer.
