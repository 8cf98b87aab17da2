# Bug 473: a late heartbeat replaces a newer one

**Found by** an independent test of [the WAL's witnesses](../decisions/witness-outside-the-store.md), on real processes, in two runs of two.

**How it shows.** A heartbeat is held up in the network, and its node goes on over a new connection. The node acknowledges appends and dies, and the store forgets those writes. The old heartbeat then arrives, and the recovery reports no loss.

**The cause.** A heartbeat overwrites its node's row without a condition.

**The fix.** A heartbeat is a compare-and-set: it names the report that it replaces, and fails if another is stored. After any failure, the node read the heartbeats anyway. It now takes its own from there.
A serial number would have been simpler, but the schema must not change in a rolling upgrade, and one inside the report would have had to wait for the cluster's version.

**The cost.** In PostgreSQL, a heartbeat takes a row lock, a join and two SHA-256 digests more, within the same message. A heartbeat is refused once after the database has silently gone back, as in a failover behind a pooler.

**The tests** are `a_late_heartbeat_does_not_make_the_database_forget_a_later_one`, `the_database_is_a_witness_again_at_once_after_it_has_forgotten_heartbeats`, and the contract of all three databases. The finder's script now ends in a report.
