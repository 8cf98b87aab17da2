# Bug 394: after a restart of 80 busy nodes, stock producers waited up to 43 s

**Open.** No record was lost.

**How it showed.** Found by the review of `72a49042`, with `freshet-lab chaos many-nodes --idle-streams-per-node 250000 --variant restart-all` on 32 cores. A tail waited 32 s, and the other clients 11 to 12 s.

**The cause** has not been traced. All nodes were recovered in 6 s. For 30 s more, shards moved, and appends waited 2 s for their predecessors and got 409. That may be [bug 260](bug-260-waiting-clients.md), or the load generator.

**It has no test.** That command needs a whole quiet machine, and a smaller case cannot be chosen before the cause is known.
