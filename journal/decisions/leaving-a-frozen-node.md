# Leaving a frozen node over HTTP/1.1

**Status:** in force.

The TypeScript and Python clients waited 15 s at a frozen node, and a chat's readers give a writer up after 8 s ([bug 753](../bugs/bug-753-clients-waited-at-a-frozen-node.md)).
The Rust client probes a silent node on a second connection, and leaves it if that is silent too. Behind a balancer of connections, the probe mostly reaches another node.

The trial had three nodes and 12 chats, each with its own client behind a random balancer of connections. One node was frozen, and the balancer gave it no new connections from 4.5 s later, as the chart's checks would.

| Option | Chats told that their writer had stopped |
|---|---|
| Only the timeout | 29 of 36 |
| Send a copy of every overdue call, and take the first answer | Not built. It works behind any balancer, but multiplies a busy node's work, and puts each slow call in doubt. |
| Give a call up after 2.25 s without a probe | Not built, for the same reasons. |
| Rounds of six probes, of which one must lag 1.25 s behind another | 15 of 36. The wrong guess was that probes would find the node again. A retry went there just before the balancer dropped it, and no probe could follow. |
| **The same, and a verdict stands for 10 s** | Chosen: 1 of 72. The longest pause in an answer was 8.0 s. |

A verdict also ends overdue calls that a running node behind the same address holds. So only small calls that are safe to repeat are given up.

**What is left.** A call waits its 15 s if no probe of its client ever reaches the frozen node ([bug 755](../bugs/bug-755-a-frozen-node-that-no-probe-reaches.md)). That takes a balancer which drops the node within about a second of the call, or bad luck among many nodes. Browsers choose their own connections, so they do not probe.
