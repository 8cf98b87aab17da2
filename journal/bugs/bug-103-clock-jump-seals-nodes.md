# Bug 103: a jump of the database's clock had healthy nodes sealed

Found in a review of the fix of [bug 1](bug-01-wrong-clocks.md).

**How it showed.** In about one run of four, one of two nodes was sealed when the database's clock jumped by a day. Nothing was lost, but its streams failed over.

**Cause.** That clock gives the heartbeats their ages. The first node to send one after the jump found its own fresh, and the others a day old.

**Fix.** If a heartbeat has aged faster than time has passed, the failure detector counts all silences anew, as after an outage of the database.

**Test.** `no_jump_of_the_databases_clock_has_a_node_sealed`. The database in memory gave a heartbeat from the future no age, and now does as PostgreSQL and SQLite do.

**Cost.** A node that fails just before such a jump is sealed up to 2 s later.

**Attempts to break it.** A trial made the database's clock jump 24 times, by 1.8 s to a day and both ways. None of three nodes was sealed.
