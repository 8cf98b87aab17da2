# A restart of all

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
| Let small clusters wait always | A quiet cluster would wait 3 s for nothing whenever a node stays away. Under 1,000 requests a second nobody waits. |
| One replacement, always | The least reading and no moves. But a replacement has only its writer's slack for the backlog. [On 80 machines](where-the-time-goes.md) the writers' threads were 78% busy, and 78 new owners needed 4 s for it. |
| Spread over four times the writers, as before | The quickest backlog, but each WAL is read up to eight times. Going back to 23 writers took 105 handoffs and 90 s, at up to 7,400 PUTs a second. |
| **A replacement for each 40% of the writer's CPU, as far as there were standbys** | Chosen. A writer at its intended load has one. |

**The cost.** If a busy cluster's nodes do not all come back, the shards of the missing ones wait 3 s after the last join, or 5 s in all. No node is ready meanwhile, or a balancer would give the first all clients.
