# A restart of all

**Status:** replaced by [rules for any share of the nodes](any-share-of-the-nodes.md). Its number of nodes for a backlog, and its findings on cold streams, still hold.

## The problem

The review of `68a9f1c4` killed four busy nodes and started them again, one a second. Clients waited 36 s. On 80 machines some streams were away for 106 s, and 18 WALs were adopted in 137 pieces.

## Where the time went

Four nodes had one core each, and one more core ran the store and an open-loop generator: 72,000 single appends a second to 200,000 streams, five in flight for each, on a growing pool of connections.
That took three quarters of each node's core. Other programs shared the machine. At `dd8f31ab`, the longest wait was 41 s, and the backlog was still growing when the load ended.

| From the first node's start | What happened |
|---|---|
| 1.0 s | The first node has joined, and seals all four former epochs. |
| 1.6 s | It has recovered them all, and given itself every shard. A cluster of up to four never waited for anybody. |
| 2.8 s | It has read four WALs, and serves. Every client has connected to it, too. |
| 4 s | The last node has joined. |
| 6 to 21 s | Thirteen handoffs, a few shards at a time, each of which makes its streams cold again. |
| To the end | The nodes are fully busy, and acknowledge 20,000 appends a second. They answer more than that with 409. |

So there were two causes. The first node took everything, and the HTTP server collapsed under any backlog of pipelined producers.

## The choice

The shards were balanced when the cluster stopped, so the simplest placement is to keep it: each former writer gets a *replacement*, at its own address if that is back.
The writer's recovery waits for its replacement. That is what makes the rule stateless: until the recovery, every node can read the writer's address, zone, load and CPU.

| Option | Verdict |
|---|---|
| Recover at once, and place the free shards later | The commit removes the writer and its heartbeat. A backup coordinator that joined later knew of no reason to wait. |
| Each node takes its own predecessor's shards, with no coordinator | Addresses change in many deployments, and two nodes could claim one WAL. |
| Let small clusters wait always | A quiet cluster would wait 2 s for nothing whenever a node stays away. Under 1,000 requests a second nobody waits. |
| One replacement, always | The least reading and no moves. But a replacement has only its writer's slack for the backlog. [On 80 machines](../measurements/where-the-time-goes.md) the writers' threads were 78% busy, and 78 new owners needed 4 s for it. |
| Spread over four times the writers, as before | The quickest backlog, but each WAL is read up to eight times. Going back to 23 writers took 105 handoffs and 90 s, at up to 7,400 PUTs a second. |
| A replacement for each 40% of the writer's CPU, among two thirds of the nodes | The first choice. It was too few, and [took the wrong machines](#which-machines-and-how-many). |
| **A replacement for each 20% of the writer's CPU, among the promptest three quarters of the nodes** | Chosen. |

**The cost.** If a busy cluster's nodes do not all come back, the shards of the missing ones wait 2 s after the last join, or 5 s in all. No node is ready meanwhile, or a balancer would give the first all clients.
At first it was 3 s, and the recoveries began only then. One small simulated node that replaces thirty took 8.2 to 10.0 s to serve a read of every stream, and failed its test in one seed.
With 2 s, and with a replay's runs kept in memory after their commit, the same 24 seeds take 5.4 to 7.4 s. We did not time the two changes apart.

## What each change gains

The same four nodes are down for 3 s, and start one a second. The last is therefore away for 6 s whatever it does. Each figure is of one run, unless a row has several.

| Build | Appends a second | All shards served, after the first start | Moves afterwards | The longest wait | Normal again |
|---|---|---|---|---|---|
| `dd8f31ab` | 72,000 | 2.8 s, on one node | 13 handoffs | 41 s, and growing | Never |
| With replacements | 72,000 | 5.4 s | None | 31 s, and growing | Never |
| `dd8f31ab`; with replacements | 40,000 | | | 24; 24 s, and growing | Never |
| With the door too | 72,000 | 5.3 s | None | 25 s | After 22 s |
| The same with 8 GiB, and clients spread as by a balancer | 72,000 | | | 22, 20 and 15 s | After 16 s to over 21 s |
| That, with replayed runs kept after their commit | 72,000 | | | 14, 21 and 20 s | After 15 to 20 s |
| The same with 2 GiB, before that last change | 30,000 | | | 10.8 s | After 8 s |

**So the 10 s are missed.** Placement alone gained nothing while the HTTP server collapsed. The floor of the longest wait is the outage itself, 8.3 s, if the backlog is served oldest first.
A node serves its shards 2.3 s after its own start: 1.0 s to join, 0.3 s until it hears of its shards, 0.6 s to fence while it replays, and 0.3 s for the marker.

**What stands in the way** is the order in which 560,000 waiting requests are served. `Server-Timing` explains only 4 s of a typical wait of 9 s, of which about 3 s is `queue`, so we believe that the rest passes in sockets
that have not been read. Successors on other connections then give up, with up to 78,000 answers of 409 a second. With 2 GiB the queue is full too, and its `Retry-After` leaves the nodes half idle beside the backlog.
The profile is flat, and the core of the generator and the store was up to 93% busy.

### The floor of four nodes

A later look separated the generator's part. These runs had 8 GiB, and no client connected before all four nodes listened. Other programs kept the machine's load average between 60 and 120.

| The longest wait, from the kill | `e2e107db` | `e739a4de`'s changes on `9f5ad791` |
|---|---|---|
| A producer's five appends take any connections, and so reach different nodes | 20.7 s | 18.7 s |
| Each producer keeps to one connection | 12.9 s | 16.2 s |

In the best run the nodes took 170,000 appends a second, with no 409. The clients send all 600,000 waiting appends at once, and no node can tell their ages. So the floor is the outage of 8.3 s and 3.5 s for the backlog, which is over the 10 s.
With scattered appends the nodes took 100,000 a second, and successors that had waited in vain for a predecessor in another node's queue went to the end of a queue again. That is not fixed.

## Which machines, and how many

[On 80 machines](../measurements/where-the-time-goes.md) three of 36 replacements were starved, and the last stream took 43 s. The further replacements had been taken from the end of a list in the order of joining.
So they were the 28 nodes that had been the slowest to start. They are now ranked by [their wake delays](late-machines.md), and then by that order from the front. A late machine does not even replace its own former writer, if a node is spare.

| Writers; replacements | All shards served, from the start | The last stream | The last tail | Records dropped | Afterwards |
|---|---|---|---|---|---|
| 11; 11, by a variable in the build | 3.8 s | 16 s | 19 s | 0 | |
| 11; 34 | 4.0 s | 7.0 s | 9.4 s | 0 | Back on 11 writers within a minute. Streams were away for up to 1.7 s in those moves. |
| 33; 33 | 3.1 s | 6.1 s | 7.1 s | 0 | No moves but relief's |

Each row is one run, on the same machines. **What counts is the number of nodes that share the backlog,** and about 30 were enough for 250,000 appends a second. Tails and stock producers then wait for their own backoff of up to 5 s, so more would gain a second at most.
The hosts withheld 0.26 cores from the 34 replacements on average, and 0.80 from the other nodes. We did not run the old order on these machines, so the ranking's gain by itself is not measured.
In the first row some appends waited for over 9.5 s, and were saved by [the renewal of their deadlines](outwaiting-a-backlog.md).
On other machines, [two later kills](../measurements/where-the-time-goes.md#at-b87afa50) took 10.4 and 16 s. The limit on replacements then went by the number of writers, so it was too low while a failover had left many of them with a few shards. It now goes by each writer's share of the hashes.

## Cold streams

We had meant to load the active streams' heads in bulk. But their directories are already fetched in segments before the requests come: a million streams cost 790 GETs, and no function of a cold load
was over 6% of the profile. Loading heads ahead would do the same work earlier, and for more streams.

Appends still waited half a second for `load`, beside 3,000 tiny GETs. **A wrong guess** was that the prefetch passed over streams without a record. Its test passed without the change.
`strace` then showed GETs of objects that no bucket has. A replay's runs are served from memory until their commit, and were dropped at that moment. The loads that were queued still named them, got 404, and began again.
The runs now stay for two seconds more. In three alternating runs of each:

| | Dropped at the commit | Kept |
|---|---|---|
| The mean `load` of the appends of the outage | 517, 514 and 562 ms | 4, 4 and 7 ms |
| GETs of runs | 1,159, 1,875 and 1,046 | 182, 208 and 164 |

Every failover of a busy writer gains this. It has no test, since a load never queues on the tests' paused clock.

## A limited store

Four writers took 60,000 appends a second in batches, to a million streams, and started 0.3 s apart. This was before the door.

| The store | All shards served, after the first start | The backlog gone | Healthy nodes sealed |
|---|---|---|---|
| 900 GETs a second for each prefix, which is S3's 5,500 shared among 24 writers | 3.9 s, after 620 refusals | 9 s | 0 |
| `log-normal:40-400`, and 60 MB/s for each request | 3.4 s | 9 s | 0 |

All refusals that the logs name were under `log/`. A new ring also reads its keys back, at about 210 GETs a second for each writer. So from 26 writers on, a restart meets S3's limit for the length of a lap.

## Tails

The review's tails were 30 to 55 s late. That did not recur. On 80 machines all had [caught up after 11 s](../measurements/where-the-time-goes.md), and on nine processes with 12,000 tails the delivery p99 stayed within a second of the
acknowledgements'. The likely cause was [a queue in the load generator](../bugs/bug-394-restart-of-eighty-nodes.md). Subscriptions are still made one by one. A load's JSON now has `tail_lag_ms` for each second.

## Not done

A WAL is still bounded by memory and by 5 s, and not by its replay. That would only help while the store is full ([bug 81](../bugs/bug-81-failover-in-a-flood.md)), where every bound that was tried refuses the patient appends that other tests demand.
