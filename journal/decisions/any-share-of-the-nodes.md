# Any share of the nodes

**Status:** in use. It replaces the replacements of [a restart of all](a-restart-of-all.md).

## The problem

A restart of all had a rule of its own, which applied only if the coordinator was new too. With two survivors of 80, streams were away for 96 s ([bug 690](../bugs/bug-690-restart-that-spared-nodes.md)).
A rolling deploy took 14 writers to 37 ([bug 696](../bugs/bug-696-deploy-left-too-many-writers.md)).

## Why a survivor took so long to release a shard

This is one run of `74ace732` with more lines of log, on [80 machines](../measurements/the-briefs-load-after-0-4-0.md). All but two nodes were killed, and started 8 s later.

| Seconds after the kill | What happened |
|---|---|
| 1 | The survivors' request threads are full, with the clients alone. After 4 s each has over 40,000 tails, where it had 3,750. |
| 5 to 16 | One of them adopts eight WALs. Each marker takes up to 7.4 s, where 0.3 are usual. |
| 9 | The other 78 have joined. The balancer plans nothing while any shard has no measured load. |
| 17 | It plans splits, which come before moves. |
| 19 | It plans the first moves, a twentieth of the traffic at a time. |
| 20 to 53 | Each handoff of that survivor takes 3 to 9 s, and passes on 2 to 13 of its 112 shards. |

So no single step was slow. A saturated node takes ten times as long over each round trip that passes through its request threads, and the balancer asked it for many handoffs in a row.

## The rules

They are in [`expected_nodes.rs`](../../crates/core/src/cluster/expected_nodes.rs) and [`succession.rs`](../../crates/core/src/cluster/succession.rs).

| Rule | Why |
|---|---|
| Every node remembers how many *sharers* the load needs. If under half of those are left, and the load would fill them, each node takes only its share, and the rest waits 5 s. | A node or a zone never leaves so few, so those failovers are as before. A restart of all is the case of none. |
| WALs are recovered during that wait. | The replacements' recoveries had to wait, since their rule read the dead writers' heartbeats. |
| Under a quarter of the sharers take no shard meanwhile, and the wait goes on for up to a minute while they are full. | They have all clients. Two survivors needed 16 s just to adopt the shards, so taking them kept no promise. |
| Once four times as many nodes run, a survivor that is still full closes all its connections. | See below. |
| After a failover, an owner with a backlog and over 1.75 times its share is relieved in one plan, without splits or measured loads. | One handoff, and not ten. This is for nodes that return after the wait. |
| The map is followed on the control thread. | A saturated node judged a failure by a map that was seconds old. |
| The coordinator plans all shards of a leaving writer to one standby, the youngest. The owner releases a tenth of a full load at a time. | The map then shows the same number of writers throughout, so a new coordinator starts from the right one. |
| Surplus writers go after 30 s while the load still needs five, and down to a quarter of them. | The two minutes were for a load that has only paused. |

## What failed

| First version | What showed it | Now |
|---|---|---|
| Only the shards waited. | They were served 3.8 s after the start. But stock producers' appends lay in the survivors' queues for 25 s, and streams were away for **42 s**. | The survivors hang up. A `GOAWAY` would leave the queue and the tails where they are. |
| A cluster was busy from 1,000 requests a second. | The simulation's slow cores are full at about that, and its survivor took everything. | A writer that is over 40% busy counts too. |
| A survivor with a backlog counted as full. | A tester's idle survivor waited for 63 s on a store with slow moments. | Only its CPU counts. |
| A sharer for each 20% of a writer's CPU, each filled to 1.2 shares | After an outage of 11 s, 23 nodes shared the backlog, and one of them took 30 s over its part. | One for each 12%, and only a whole WAL may exceed a share |
| The 30 s went by the shards' averages, which follow a rise slowly. | Nine writers became six just as a load came back. A removal that is too large would then have brought back all 21 of a bulk load, for an hour. | They go by the latest samples, and requests bring back only what they need. |
| Survivors waited whenever they were under half of the writers. | Two of three writers were killed at 1,500 appends a second, and a tester waited 5.9 s for 1.2. | Only if the load would fill them |
| The first node to return began a wait of its own. | With one return every 2.5 s, a tester waited 11.6 s, and 7.4 with none. | Returns add a second, unless the survivors are full. |
| A quiet cluster's sharers were fixed too. | After a clean stop their number is a guess, and a tester's three nodes waited 3 s for a fourth. | It falls with time, as before. |
| Too few nodes stayed too few until the failover was over. | One death, while most other nodes paused for a second, cost a tester 6 s. | Their heartbeats end the wait. |
| A new node took a cluster for calm if nobody's heartbeat was late. | A node that starts within half a second of a kill sees just that. | It must see the calm last. |
| Any owner with a backlog and twice its share was relieved at once. | The test that spares a node with a backlog moves for balance | Only after a failover |
| A leaving writer released a third of its load at a time. | A second's p99 reached 2.0 s, of which the cold loads took half. | A tenth of a full load |

We did not build survivors that turn unready. A balancer without any ready node answers 503, or uses them all anyway.

## What it costs

- If far too few nodes are left for good, and their clients keep them full, most streams are away for a minute. Before, all were slow from the sixth second on.
- A hang-up leaves the requests that had begun in doubt, as a crash does.
- A restarted machine no longer gets its own former shards, so clients' routes are wrong for up to 2 s.
