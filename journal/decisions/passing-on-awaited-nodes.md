# Passing on the nodes whose clients are awaited

**Status:** in use.

**The problem.** An owner ends no TTL for five minutes after a node has fallen silent, since that node may have clients. Only the process's memory held that, and the map forgets a node soon after its seal.
[A trial](../measurements/trial-of-writers-and-restarts.md#a-newcomer-ends-ttls) froze one node and replaced the others, and all 20 streams of the frozen node's clients were deleted.

| Option | Verdict |
|---|---|
| Keep departed nodes in the map | It has no gap. But commands carry no time, so it needs a new format for the map, and a command that prunes it. Not built. |
| Give the shards an outage of five minutes at every seal | An outage cannot be taken back, so every short pause would delay all TTLs by five minutes. Not built. |
| Name them in heartbeats | A later process learns them from any older one, even from a dead one's last heartbeat. But a node that leaves takes its heartbeat along. |
| That, and an outage for the time that is left when a node leaves | Used in 0.4.0. Without the first part a crash fails the test in 10 runs of 10, and without the second a stop does. But the outage [outlasted its reason](../bugs/bug-616-two-stops-put-off-every-ttl.md). |
| **Heartbeats, and a node that leaves while it awaits another leaves its heartbeat behind** | Chosen. |

**Wrong guesses.** The watch first looked at the latest heartbeats four times a second, and missed a read that the next had replaced. It now learns from every read.
The leaving node's outage first began at that moment. A release in the same millisecond then hid its end, so it now begins earlier.

**The cost.** While a zone of 27 nodes is silent, each heartbeat is about 800 bytes longer, by arithmetic.

**What is left.** If every node that knew has crashed, and has been recovered by a tool and not by a node, the wait ends.

**The test** is `nodes_that_start_later_wait_for_a_cut_off_nodes_clients_too_and_for_no_longer`.
