# A TTL is judged as of the last time at which every node was heard

**Status:** in use.

**The problem.** [A trial](../measurements/trial-of-tokens-and-expiry.md#what-is-left) paused the clients' node, and asked for their streams at the owner. Those with a TTL of 2 to 6 s were deleted.
[Outages](../bugs/bug-530-clients-that-are-kept-away.md) were dated back, but an owner judged a TTL as of *now*, up to 6 s before it knew whether now lay in an outage. A cut link and a saturated node had the same gap.

**The rule** states the good case. A stream expires only if its TTL had ended 2.5 s before the time since which every other node has been heard.
Whatever keeps a client away has either passed within those 2.5 s, so that its request has arrived, or has become an outage. The constants in `timing/` assert that for each way:

| What keeps the client away | Shows after |
|---|---|
| Its node is paused, or cut from everything | 1.75 s without a timely heartbeat or a report. It was 5 s. |
| Its node's link to the owner is cut | 1.2 s, in that node's heartbeat |
| Its node is saturated | 1.75 s, and a report within 0.5 s. It was 6 s, and 1 s. |
| Its node has refused it | A renewal or a report, within about a second |

| Option | Verdict |
|---|---|
| Judge as of the last heartbeat, with no margin | The first guess. A heartbeat is timely for over a second after a link is cut. And a woken node's heartbeat can overtake the requests that it has held. |
| Judge as of 8 s ago, and change nothing else | The least code. But the protocol's conformance suite allows an expiry only 5 s, and nothing would be known of a node whose heartbeat has not been read. |
| Hold each call that finds a lapsed stream, and ask all nodes | Expiry would look exact. But a `HEAD` or a listing would wait for the slowest node, and any client could cause a round of messages to all. |
| Have every node report on a link to every owner | Reports in order with the calls need no margin for a cut link. But most pairs of a large cluster have no link. |
| **The last hearing, less a margin** | Chosen, and the only one built. It sends nothing new. |

**The cost.** With several nodes a TTL ends 2.5 to 3 s later. A node reads the heartbeats about every 20 ms times the number of nodes, so among a hundred it can be 3 s more. A lone node has no delay.
A saturated node now causes outages sooner, and so one commit a second at each owner. Ten tests had the earlier bound, and were moved by this delay.

**A node that the owner's map lacks.** `a_tailed_stream_does_not_expire_however_long_its_relay_cannot_reach_the_owner` failed in 8 of 210 runs before this change, and in 3 of 120 after it. Its relay joins, gets a reader,
and is cut from the owner as the database falls silent. The owner had not yet read that `Join`, and so did not miss the relay. A handshake names its caller's epoch, so a caller beyond the map now counts as unheard until the map has it. The test then passed 210 runs.

**What it assumes.** A node that joins in the last moment before an outage of the database, and never reaches an owner, is unknown to that owner. A use counts from when it reaches a node's thread. A stall of under 2 s at a lone node is latency, like the network's.

**The test** is `a_ttl_that_ends_just_after_its_clients_node_is_cut_off_is_not_judged_without_that_node`: four faults of 1 to 12 s, TTLs of 1 to 5 s, and an inspection ten times a second.
