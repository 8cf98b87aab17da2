# Liveness: a busy node is never sealed

**Status:** in use.

## The problem

At peak load, one real failure got dozens of healthy nodes sealed ([the runs](failing-at-peak.md)). Two of the
failure detector's signals measured load as much as failure:

- A node was `Isolated` if a ping on its peer link went unanswered for about two seconds. The ping queued behind the
  link's calls, and was answered by the threads that serve clients.
- A node was `Stalled` if its log had not moved for 1.2 s while an observer's small PUTs got through. That describes
  any node that is short of CPU, and every busy node when the store is short of bandwidth.

Each seal then gave the survivors a recovery, cold streams and resent calls, which made them later still.

## The design

**Silence only starts a probe.** A probe runs on the vital lane, a thread that serves no client, over a connection
of its own, and the peer accepts and answers it on its vital lane. Only a failed probe is reported. The store is treated alike:
a node whose requests go unanswered sends an empty PUT, and is cut off only if that fails too.

| Option | For | Against |
|---|---|---|
| Longer timeouts | Nothing to build | Real cuts are found later, and some load always exceeds the timeout |
| A second, permanent connection to each peer | The simplest rule | Twice the connections and pings, all the time: 6,320 more for 80 nodes |
| **A probe on demand** | A healthy cluster pays nothing, and the timeout is unchanged, since the probe runs inside it | A handshake just when the peer is busy |
| UDP, as in SWIM | No handshake | Another port to open, and no TLS |

Only the third was built. The others were set aside by reasoning, not by measurement.

Silence is counted in the observer's own ticks, not in time, so an observer that is late accuses nobody early
(Lifeguard's local health). A link that is slow but flowing, or whose peer says that it is busy, is no longer given
up after 3 s, since that resent all of its calls.

**A node that has hung must still go.** Its vital lane would otherwise beat for ever. Once the threads for requests
have had no turn for 4 s, it stops beating and answering, and is sealed as silent. Likewise a log that has not moved
for 6 s, while every other node's does, is still a cause.

**Seals of living nodes are limited.** Dead and silent nodes are sealed at once, however many. Any other is sealed
only while under a third of the cluster (but at least two nodes) has been in the last 5 s, which every node counts
from the map. A node that misses heartbeats but answers probes counts as living, so a slow database no longer looks like a mass
death.

The design said that such seals *stop* while trouble is widespread. Here they wait 4.8 s instead of 1.2. If two nodes of
three are really cut from the store, P4 still promises their streams back within 10 s. And what made widespread trouble look
like a cut was the evidence, which has changed.

## What was removed

- The log's lag as evidence of a cut, and a link's silence as evidence of isolation.
- The one `probe` key. A store that allows one write a second for a key failed the observer's probes, and so kept a
  node that was cut off from being sealed. Probes now draw one of 1,024 keys.
- The heartbeat's wait for the lock on the owned shards, which an adoption holds while it decides parked calls.

## Not built

A node that is slow but progressing does not hand over shards for that reason. Placement goes by requests a second, and most of
a node's CPU goes to the clients that the load balancer sends it, which no move takes away.

## A node that is cut off from everything

It never hears that it has been sealed, so it stayed ready. In `chaos failure-at-peak` the balancer kept sending it
a quarter of the clients, about 100,000 requests timed out, and delivery p99 was the whole 15 s of the cut. Now a node
that reaches no peer and can serve no shard of its own fails `/ready` and ends its tails.
