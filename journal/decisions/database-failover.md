# When PostgreSQL fails over

**Status:** in use.

Four things went wrong with the documented setup, a primary and a synchronous standby. The tests are in
`cargo test -p freshet-e2e --test database failover` and `--test faults database`.

**A silent host.** The driver tries hosts in order, with 2 s for each TCP connection and no limit on the
handshake. A heartbeat or a seal is given 1 s, so neither ever reached the second host, while calls with
growing timeouts did, and the node looked healthy. Now a node's connections all go to one host. A call that
fails or is dropped starts a background probe of every other host, and the first to commit becomes the
primary for all connections. A handshake outlives its caller. Racing all hosts at each connection was set
aside: the quickest to accept may be a former primary, and a node's connections could end up on different hosts.

**A standby's old data** looked like a database that had lost history, so nodes exited and advised a
restore. `target_session_attrs` checks only when connecting, and a pooler can change the server under an
open connection. So each statement checks `transaction_read_only`.

**Visible, but not on the standby.** PostgreSQL hides a commit until the standby has it, with two
exceptions. If the wait is cancelled, the commit *succeeds*, with a warning. If the primary restarts, every
commit on its disk is visible. A node could then delete the log that a checkpoint had replaced, or adopt a
released shard, and a failover would take the commit back.

We expected the danger in a retry that is told "already done". That path happened to be safe: it locks a row,
which writes to the WAL, so it waited. The holes were the first attempt, which took the warning for success, and
every reader. Now the warning fails the call, and each statement that can tell a node something new writes and
deletes a row in `freshet.barriers`, so that its own commit waits for all that it saw. Without a synchronous
standby this is skipped, and a catch-up that finds no news never writes. The same wait keeps a former primary
from ever saying that the log is short. Comparing with `pg_stat_replication` needs a privilege that
managed services may not give, and so was not built.

**Sessions that pile up.** A session that waits for the standby does not notice that its client has gone, and
each retry added one. Cancelling it would make its commit visible, as above. Keeping the connection until it
answers cannot tell a wait from a black hole. So a statement is refused if any session has waited for half a
second, and waits for locks end after 8 s.

**The cost** is that a catch-up with news, and a read of the ledger, take as long as a commit. With `pgbench` calling
`freshet.catch_up` from one connection, on PostgreSQL 15 and a saturated machine, one run each: 0.16 ms with news
and no standby, 12 ms with news and a standby, and 0.06 ms with a standby and no news. Twenty connections made
1,460 catch-ups with news a second. Every node makes one after each burst of commands, and that has not been
measured with 1,000 nodes.

**What remains.** A former primary that is left running can still tell a node that is connected to it that there
is no news, so until that node next commits, it may serve stale reads. Promotion must stop the old primary first.
`freshet verify` needs the primary.

**`/ready` stays 200,** or an outage of the database would make the load balancer drop every node while all of
them can append. Its body and `database_silence_seconds` now count unanswered heartbeats and commits too. A node
that alone is cut off is sealed, and is then not ready.
