# Bug 487: failing heartbeats were repeated without a pause

**Found by** an independent test of [the WAL's witnesses](../decisions/witness-outside-the-store.md), which saw nodes open 4.6 times as many connections to a database that refused heartbeats. Release 0.2.0 does not have it.

**The cause.** A batch that the database does not know of has a heartbeat sent at once. That stayed true after each failure, and each failure closes a connection.

**The fix.** After a failure, the next heartbeat waits for its interval, unless the node has learnt that [another report is stored](bug-473-late-heartbeat-undoes-the-witness.md).

**The cost.** After a single failure, a batch turns to a peer where it might have got a second heartbeat.

**The test** is `heartbeats_that_fail_are_sent_no_more_often_than_an_idle_nodes`. Without the fix it counted 495 in a second, in place of 10.
