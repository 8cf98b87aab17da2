# Bug 301: a restart of the database let a new node seal a running cluster of 0.1.0

**Found by** the review of `72a49042`.

**How it showed.** A new node was started too early, and PostgreSQL was away for 3 s just then. The node sealed every old node and raised the cluster's version, before the backup that is the only way back had been taken.

**Cause.** `check_release` slept, read the heartbeats once, and judged by their ages. After an outage all of them are old.

**Fix.** Silence counts only while the database answers. The node reads the heartbeats four times a second, and any heartbeat since its start makes it refuse. A failed read begins the wait again.
Two answered reads would not do: the database may be away between them, and an old node may wait 8 s for a lost call after an outage.

**Cost.** The first start after an upgrade that stops all nodes takes 8 s longer, if an old node was killed and did not leave. A rolling upgrade never waits.

**Test.** `an_outage_of_the_database_makes_no_running_node_of_an_earlier_release_pass_for_stopped`.

**An independent trial** of the first fix. The reproducer passes with 0.1.0's real server. But an old node that restarts during the new node's wait is sealed while it serves, and the fix made that window 8 s longer: bug 427.
