# Bug 1: a node with a wrong clock deleted streams

**How it showed.** A node whose clock was a day ahead joined for a few seconds, and expired or emptied its streams that had a TTL or a
retention of 12 hours. One that was a day behind set deadlines that made the next owner do so. After a fast clock, a group's leases stood still.

**Cause.** `Host::wall` was the machine's clock. The simulation had clocks that were an hour wrong, but allowed every expiry that hour.

**Fix.** `Host::wall` is the cluster's time, which [`ClusterClock`](../crates/node/src/metadata/clock.rs) takes from the database before each
join and once a second. In between it runs with the machine's uptime, which counts a suspension too. No node is barred for its clock.

That alone would move the bug to the database's clock. So a running node follows a jump of over 5 s only if its own clock has made it too.
A joining node keeps its own time if a running node or the store has the same, and no running node has the database's. `freshet rebuild` uses the database's time too.

**Tests.** `crates/node/tests/cluster/clocks.rs`. The simulation now allows a node's time an error of 8 s, which is the longest call to the
database, however wrong the machine's clock is: `clocks_that_are_a_day_wrong_expire_nothing_early`.

**Cost.** One query a second for each node, and one round trip for a join. Heartbeats have version 7.

**What is left.** A directory has no clock. So there, with no running node to ask, nothing tells a wrong database clock from a wrong node's, and the database is
believed: `a_jump_of_the_databases_clock_expires_nothing_even_on_a_store_without_a_clock` is expected to fail.
With SQLite they are one clock. A lone node that is frozen with all of its clocks stays behind until its own clock is corrected.

**Attempts to break it.** A review found four faults, each now fixed with a test that was seen to fail without its fix:

- With no node running, a wrong clock of the database was believed. PostgreSQL was restarted a day ahead, and 40 of 40 streams expired. The store's clock now
  decides between the two, for a PUT and a HEAD at such a join, and none expired: `a_jump_of_the_databases_clock_expires_nothing_though_no_node_was_running`.
- A node that had taken a wrong time refused its correction: `a_node_that_took_a_wrong_time_from_the_database_follows_its_correction`.
  So a node now follows the database to what its own clock shows, even if both are wrong alike.
- Heartbeats of version 6 were not read. After an upgrade, the loss of a killed node's whole WAL went unnoticed, and 40 streams were "not found":
  `a_heartbeat_from_before_an_upgrade_still_tells_of_a_lost_log`.
- A jump of the database's clock could have [healthy nodes sealed](bug-103-clock-jump-seals-nodes.md).

The changed tests are as strict or stricter. The simulation's allowance for a clock is the smaller of the old one and 8 s, and the rig's database only gained a true time of day.
