# Bug 394: after a restart of 80 busy nodes, stock producers waited up to 43 s

**Open.** No record was lost.

**How it showed.** Found by the review of `72a49042`, with `freshet-lab chaos many-nodes --idle-streams-per-node 250000 --variant restart-all` on 32 cores. A tail waited 32 s, and the other clients 11 to 12 s.

**The cause** has not been traced. All nodes were recovered in 6 s. For 30 s more, shards moved, and appends waited 2 s for their predecessors and got 409. That may be [bug 260](bug-260-waiting-clients.md), or the load generator.

Its times suggest connections that died without a reset: 43 s is the stock clients' timeout of 30 s plus the others' wait, and 32 s is their keep-alive of 30 s plus the 2 s without nodes. That is only a guess.
One run with `--size small --nodes 40`, on four crowded cores, did not show it. Stock producers waited 12.5 s there, and the others 12.2 and 13.9 s.

**The seals of healthy nodes were the lab's mistake.** That run reported four, and missed the seals of four nodes that had been among the first to start again. The lab had expected a killed epoch's seal within 2 s of that start.
It now allows 10 s from the kill: `only_a_kill_explains_a_seal_that_comes_seconds_after_the_node_is_back`.

**It has no test.** That command needs a whole quiet machine, and a smaller case cannot be chosen before the cause is known.
