# Bug 416: on a shared SQLite file, a node that is paused in a transaction is never sealed

**Open.** No record is lost.

**How it showed.** Found by an independent test of the core. Of random pauses, about one in two thousand caught a node in a write. Its streams were then away for the whole pause.

**The cause.** The paused process keeps SQLite's only write lock, so no other node can write a heartbeat or a seal. That is an outage of the database, and no process can take such a lock from a living one.

**The test** is `a_node_that_is_paused_inside_a_transaction_can_be_sealed_in_time`, which is expected to fail.

**Not tried yet.** Refusing a second node on one SQLite file, which the chat example relies on, or killing the holder of the lock.
