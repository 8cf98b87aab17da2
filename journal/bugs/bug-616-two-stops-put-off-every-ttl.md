# Bug 616: two stops in a row put off every TTL for five minutes

**Fixed.** **Found by** the review of `d26fb34c`.

A node that left [passed on the nodes whose clients it awaited](../decisions/passing-on-awaited-nodes.md), by an outage for the rest of their five minutes. Nothing shortens an outage.
A node that had left gently a moment before still counted as awaited, and so did one that was paused for a few seconds.

**The first fix (`6486b27f`) lost streams.** It committed the outage only if no other node with a weight was live. A trial stopped the writer just as the only standby died. The writer counted on the standby, then recovered it, which removed its heartbeat, and left with its own.
All ten streams of a cut-off node's clients expired.

**The fix removes the outage.** A node that still awaits another only seals its epoch when it leaves. Its heartbeat stays, as after a crash, and whoever recovers the epoch takes the wait over from it. That node knocks at the address itself, and ends the wait as soon as the awaited node is back or gone.

**The cost.** While a sealed node is awaited, a stop takes a second longer, and another node recovers the empty epoch.

**The tests** are `a_writer_that_stops_just_after_another_node_puts_off_no_later_ttl` and `a_cut_off_nodes_clients_are_awaited_after_the_owner_has_stopped_beside_a_dying_standby`.
