# Bug 416: on a shared SQLite file, a node that is paused in a transaction is never sealed

**Open.** No record is lost.

**How it showed.** Found by an independent test of the core. Of random pauses, about one in two thousand caught a node in a write. Its streams were then away for the whole pause.

**The cause.** The paused process keeps SQLite's only write lock, so no other node can write a heartbeat or a seal. That is an outage of the database, and no process can take such a lock from a living one.

**The test** is `a_node_that_is_paused_inside_a_transaction_can_be_sealed_in_time`, which is expected to fail.

**Why it stays.** SQLite runs inside the node, so this pause stops the database too, and no failover is possible without one. Each way round that is worse:

| Way | Why not |
|---|---|
| Refuse a second node on one file | A single node's pause stops all streams, and not one pause in two thousand. |
| Kill the lock's holder | A node would end a process that an operator or a debugger has stopped, by a PID that may be another container's. |
| Write from a helper process | A frozen container or terminal stops the helper too. |
