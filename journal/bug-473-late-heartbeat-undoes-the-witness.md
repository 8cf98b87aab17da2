# Bug 473: a late heartbeat replaces a newer one

**Open.** **Found by** an independent test of [the WAL's witnesses](witness-outside-the-store.md), on real processes, in two runs of two.

**How it shows.** A heartbeat is held up in the network, and its node goes on over a new connection. The node acknowledges appends and dies, and the store forgets those writes. The old heartbeat then arrives, and the recovery reports no loss.

**The cause.** A heartbeat overwrites its node's row without a condition.

**A way to fix it,** untried: have the statement refuse a report that is older than the stored one.

**The test** is expected to fail: `a_late_heartbeat_does_not_make_the_database_forget_a_later_one`.
