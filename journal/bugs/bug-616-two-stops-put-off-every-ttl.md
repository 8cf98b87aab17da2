# Bug 616: two stops in a row put off every TTL for five minutes

**Fixed.** **Found by** the review of `d26fb34c`.

A node that leaves [passes on the nodes whose clients it awaits](../decisions/passing-on-awaited-nodes.md), by an outage for the rest of their five minutes. Nothing shortens an outage.
A node that had left gently a moment before still counted as awaited, and so did one that was paused for a few seconds.

The outage is needed only if the knowledge would otherwise leave the cluster. A node that stays has seen the sealed node in the map, or in the leaving node's heartbeat, and it ends its wait as soon as that node is back or gone.
So only the last node that can own shards now commits the outage, and it first gives a node that has just been sealed a second to exit. It decides once its own weight of 0 is in the map, so that two nodes which leave together do not count on each other.

**The cost.** The last writer's stop takes a second longer while a sealed node is awaited. If the node that stays crashes, its last heartbeat passes the wait on, as for any crash.

**The test** is `a_writer_that_stops_just_after_another_node_puts_off_no_later_ttl`.
