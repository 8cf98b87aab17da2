# Bug 690: a restart that spared a few nodes overloaded them

**Found by** the review of `d26fb34c`.

**How it showed.** All but two of 80 busy nodes were killed, and started 3 s later. Streams were away for 96 s, ten times as long as if none was spared.

**Cause.** Only a coordinator that had started after the failure waited for other nodes. The survivors took all shards and all clients, and were then too busy to give either away.

**Fix.** [Rules for any share of the nodes](../decisions/any-share-of-the-nodes.md), which has the trace and the costs.

**Tests.** `a_node_that_a_restart_has_spared_leaves_the_shards_to_those_that_come_back`, the simulation's `a_restart_that_spares_a_few_nodes_is_over_as_soon_as_one_that_spares_none`, and the core's `expected_nodes.rs` and `succession.rs`.
