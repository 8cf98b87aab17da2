# Bug 1: a node with a wrong clock deleted streams

Found in the review of `070fa5e` that listed bugs 1 to 78.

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
While the store vetoes the database's time, each node makes a PUT and a HEAD a second.

**What is left.** A directory has no clock. So there, with no running node to ask, nothing tells a wrong database clock from a wrong node's, and the database is
believed: `a_jump_of_the_databases_clock_expires_nothing_even_on_a_store_without_a_clock` is expected to fail.
There a drift of the database's clock is followed too, and so is a jump that the node's own has made with it.
A node that starts with the same wrong time as the database, as under SQLite, asks nobody: `a_node_that_starts_with_the_same_wrong_time_as_the_database_expires_nothing` is expected to fail.
Once a time that is behind has been taken, its correction shortens the deadlines set meanwhile: so is `the_correction_of_a_time_that_was_behind_expires_nothing`.
That needs a directory, or a database that is behind when the cluster restarts, with no later heartbeat left, as after a clean stop.
That looks the same as a node and a store that are ahead, which would expire every stream at once. A fix would set deadlines by the latest clock and expire by the earliest.
A lone node that is frozen with all of its clocks stays behind until its own clock is corrected.

**Attempts to break it.** A review found four faults, each now fixed with a test that was seen to fail without its fix:

- With no node running, a wrong clock of the database was believed. PostgreSQL was restarted a day ahead, and 40 of 40 streams expired. The store's clock now
  decides between the two, for a PUT and a HEAD at such a join, and none expired: `a_jump_of_the_databases_clock_expires_nothing_though_no_node_was_running`.
- A node that had taken a wrong time refused its correction: `a_node_that_took_a_wrong_time_from_the_database_follows_its_correction`.
  So a node that gave up its own time when it joined now follows the database back to it.
- Heartbeats of version 6 were not read. After an upgrade, the loss of a killed node's whole WAL went unnoticed, and 40 streams were "not found":
  `a_heartbeat_from_before_an_upgrade_still_tells_of_a_lost_log`.
- A jump of the database's clock could have [healthy nodes sealed](bug-103-clock-jump-seals-nodes.md).

A tester then made PostgreSQL's clock jump 24 times, and restarted all nodes three times under a wrong one. None of up to 160 streams expired.
But the tester found five other ways to expire streams early, of which the review's fixes had brought the first three:

- The database's clock fell 36 s behind without a jump, and the nodes followed it and its correction. Now the store can veto any move of over 5 s from the time that
  was last checked: `a_drift_of_the_databases_clock_takes_no_node_beyond_the_tolerance`. On a directory, the correction is refused until the node joins again:
  `a_corrected_drift_steps_no_time_forward_on_a_store_without_a_clock`.
- A HEAD that took 12 s confirmed a node's clock that was 20 s behind. The store's time now has bounds, as the database's has, and is read up to three times if they
  do not decide: `a_slow_answer_of_the_store_confirms_no_wrong_clock`.
- A node and a store on one machine, 10 minutes ahead, outvoted a right database. The earlier time keeps the data, so the database's now counts unless it
  lies before the last heartbeat, or the cluster is new: `a_node_and_a_store_that_are_ahead_together_do_not_outvote_the_database`.
- The database's clock ran fast, and up to 5 s were accepted each second. The veto bounds the sum.
- A machine with PostgreSQL and one of three nodes jumped, and that node followed. The veto stops that too: `a_jump_of_a_machine_with_both_a_node_and_the_database_expires_nothing`.
  An earlier test demanded that such a jump be followed against the store's clock. In its replacement, `a_jump_that_the_node_the_database_and_the_store_all_make_is_followed`, that clock jumps too.

A tester reran those five scenarios, and none of 260 streams expired. That tester accepted the replaced test. Three more ways were found by a tester, the first two brought by the last fixes:

- A node that had taken a time that was behind, and then joined again, refused the correction. Streams made after it expired at the next handoff: 18 and 22 of 40, and none in a run with the fix.
  A join now compares its time with the machine's clock, and not with the time that it had: `a_node_that_took_a_wrong_time_follows_its_correction_even_after_joining_again`.
- **Open.** A store that is an hour behind vetoes a correction of 40 s for good, while a node that starts later has the right time. 9 and 11 of 40 streams expired at a handoff.
  `a_store_that_is_far_behind_vetoes_no_correction_of_the_other_clocks` is expected to fail. A store that is far from both times could be given no vote. That was not built,
  since the node sees the same when its machine jumps ahead with the database on it, and would follow that too.
- **Open.** A joining node that has the database's time within 5 s, or whose peers have, does not ask the store, and measures the drift afresh. With a rolling restart after every 4 s of drift,
  the cluster fell 36 s behind, and the correction expired 40 of 40 streams. `a_drift_of_the_databases_clock_between_rolling_restarts_expires_nothing` is expected to fail.
  No fix was tried. The checked time would have to pass from node to node, since a joining node that kept its own would differ from its peers.

The tests that the first fix changed are as strict or stricter. The simulation's allowance for a clock is the smaller of the old one and 8 s, and the rig's database only gained a true time of day.
