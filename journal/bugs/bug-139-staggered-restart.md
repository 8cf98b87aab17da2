# Bug 139: a node that restarted a second before the others kept all shards

**How it showed.** Found by a trial, in a check of the fix of [bug 116](bug-116-first-node-of-a-restart.md). Three nodes at 55% of their CPU were restarted, one of them 1.5 s before the others.
It took every shard, and none moved in the next 12 s. Streams were away for up to 18.5 s. Nothing was lost.

**Cause.** The first node of a small cluster waits for nobody, as is promised. With everything to do it is behind, and the balancer spared such a node its moves for 20 s.

**Fix.** If a failover leaves under two thirds of the writers, which is more than the survivors have room for, the pause is lifted as soon as another node is fit to be a writer.
That is what happens when writers are added for load.

To lift it for every node without shards would break `a_node_that_is_behind_is_spared_moves_for_balance_but_not_for_ever`, and to wait for the others
`the_first_node_of_a_small_cluster_waits_for_nobody`.

**Test.** `the_first_node_of_a_restart_shares_its_shards_although_it_is_behind`, which fails without the fix.
In three such restarts of real nodes under 12,000 appends a second, shards began to move within 4 s, and the shares were about even after 10 to 12 s.
Other work saturated that machine, and streams were still away for 15 to 27 s. So that run does not show whether the 10 s now hold.

**The cost.** The first node makes the checkpoints of the handoffs while it has a backlog. It still has all the load until then. If two of three nodes come first, they keep the shards
for up to 20 s while they are behind, as after the loss of one.
