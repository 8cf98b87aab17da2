# Bug 394: after a restart of 80 busy nodes, stock producers waited up to 43 s

**The load generator's fault, and fixed there.** No record was lost.

**How it showed.** Found by the review of `72a49042`, with `freshet-lab chaos many-nodes --idle-streams-per-node 250000 --variant restart-all` on 32 cores. A tail waited 32 s, and the other clients 11 to 12 s.
At `e2e107db` the figures were 41.6 s for stock producers, 32.9 for a tail, and 12.5 to 14.4 for the others. All shards were served 4 s after the first start, and none moved. Yet for 30 s, appends waited 2 s for their predecessors and got 409.

**The cause.** We made the generator print why each request was unsent. Thousands of requests were still leaving a queue 40 s after they had joined it.
A request that finds no connection waited for a lock, so that a burst opens only the connections that it needs. Each waiter was woken by the one before it, and then ran behind all other tasks of a busy worker.
Later requests found the new connection and passed them. Probes stood in that queue too, and took well nodes for silent. All waiters are now woken at once (`e739a4de`). An independent check found that loads, limits and clocks are unchanged.

**Wrong guesses** were connections that had died without a reset, since 43 s is the stock clients' timeout plus the others' wait, stale pools of HTTP/1.1, and the limit on open files.

**Afterwards.** With 42 nodes the three kinds of client waited alike: 14.4, 14.9 and 16.4 s from the kill. We have no run of 42 without the fix. The machines of 32 cores on which we tried 80 nodes again could not carry even the quiet load,
so that case is not confirmed. [On 80 machines](../measurements/where-the-time-goes.md) the slowest kind was within 3 s of the quickest.

**`restart-all` still fails,** at the limit of 2 s from an acknowledgement to its tail. The load's readers back off for up to 5 s while no node is there, and the limit counts from the last node's start. They were 3.8 s late with 14 nodes, and 5.7 s with 42.
That pause probably explains it, but was not measured apart, and the scenario is unchanged.

**The seals of healthy nodes were the lab's mistake.** The review's run reported four, and missed the seals of four nodes that had been among the first to start again. The lab had expected a killed epoch's seal within 2 s of that start.
It now allows 10 s from the kill: `only_a_kill_explains_a_seal_that_comes_seconds_after_the_node_is_back`.
