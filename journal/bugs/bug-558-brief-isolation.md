# Bug 558: healthy nodes were sealed as isolated

**How it showed.** Found by the review of `68a9f1c4`. On 80 machines, three nodes that nothing had hurt were sealed as isolated. Two seals came during a read-back, and one just after a zone had come back.

**The cause, by reading.** Those runs' logs do not say who complained. But the rule needed very little:

1. A link whose ping waits behind large answers is silent, so its peer is probed over a new connection.
2. If the request for that connection is lost, TCP sends it again after a second. The peer is reported as unreachable after 0.8 s of probing.
3. One such pair of writers got the younger sealed at once, though it reached 78 other nodes.

So one lost packet on a busy link was enough. A read-back fills the links of all writers, and a zone's return opens thousands of connections.

**The fix.** A node that is blamed for fewer than half of its pairs must stay so for another 3 s. A node that has lost half of its peers or more is sealed as soon as before, and so is one of two or three nodes.
A seal's line in the log now says how many peers the node missed, and how many missed it.

| Option | Why not |
|---|---|
| Spare a node that reports itself as busy | A full link need not show in its threads' load, and a busy node can be cut off too. |
| Never seal for a few pairs | The clients of the other end would never reach the node's shards. |
| Probe for longer everywhere | Every real partition would be noticed later. |

**The cost.** If one link between two writers of four or more nodes is cut, the clients of one wait 3 s longer for the other's shards.

**The test** is `one_silent_link_among_many_gets_a_writer_sealed_only_if_it_stays_silent`. That the 80 machines met just this case has not been shown.

## A heartbeat that outlives its node

An independent check killed one of three nodes while the database's packets were held for 6 s. The dead node's last heartbeat landed afterwards, so it looked alive and unreachable, and a healthy peer sealed itself in 3 rounds of 6. 0.3.0 did in 1 of 6.
A node now seals for isolation only once it has been in contact with the database for longer than a heartbeat counts as recent. The test is `a_dead_nodes_heartbeat_that_lands_after_a_stall_of_the_database_gets_no_peer_sealed`.
