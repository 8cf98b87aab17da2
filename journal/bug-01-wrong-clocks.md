# Bug 1: a node with a wrong clock deleted streams

**How it showed.** A node whose clock was a day ahead joined for a few seconds, and expired or emptied its streams that had a TTL or a
retention of 12 hours. One that was a day behind set deadlines that made the next owner do so. After a fast clock, a group's leases stood still.

**Cause.** `Host::wall` was the machine's clock. The simulation had clocks that were an hour wrong, but allowed every expiry that hour.

**Fix.** `Host::wall` is the cluster's time, which [`ClusterClock`](../crates/node/src/metadata/clock.rs) takes from the database before each
join and once a second. In between it runs with the machine's uptime, which counts a suspension too. No node is barred for its clock.

That alone would move the bug to the database's clock. So a running node follows a jump of over 5 s only if its own clock has made it too.
A joining node keeps its own time if a running node has the same, and none has the database's. `freshet rebuild` uses the database's time too.

**Tests.** `crates/node/tests/cluster/clocks.rs`. The simulation now allows a node's time an error of 8 s, which is the longest call to the
database, however wrong the machine's clock is: `clocks_that_are_a_day_wrong_expire_nothing_early`.

**Cost.** One query a second for each node, and one round trip for a join. Heartbeats have version 7.

**What is left.** With no running node to ask, nothing tells a wrong database clock from a wrong node's, and the database is believed.
With SQLite they are one clock. A lone node that is frozen with all of its clocks stays behind until its own clock is corrected.
