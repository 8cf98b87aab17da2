# Bug 137: a node that could not reopen a connection to the database was given shards, and never served them

**How it showed.** Found by a trial. The database refused a node's new connections, as at `max_connections` or after a change of password, and one of its four was closed.
Another node then died. The shards that went to the first node got 503 until connections were allowed again, although a third node had room.

**Cause.** Each kind of call had its own connection, and only the loss of the heartbeats' one showed.

**Fix.** A session that has failed to open its connection borrows another's, and the heartbeats' one last. So a node that heartbeats can make every call.
The session tries to open its own again in the background, every 2 s. It borrows only a connection that is older than its failed attempt, so that nothing queues in front of the first
heartbeats after an outage. Heartbeats borrow none: a node that has lost theirs falls silent and is sealed, as before.

To fall silent for the loss of any connection would be simpler. But the cause is usually common to all nodes, and a sealed node cannot join again without the connection for commits.

**Test.** `a_node_that_heartbeats_can_make_every_call_while_no_connection_can_be_opened`, on PostgreSQL. It closes each of the three other connections, and all three, while new ones are
refused or hang. It fails without the fix. With real nodes, in one run each, streams were away for 1.5 s after a kill and 1.1 s after SIGTERM without the connection for large reads,
1.8 s without that for commits, and 2.5 s without that for heartbeats.

**The cost.** Calls that share a connection queue behind each other. If only the heartbeats' one is left, a slow call can delay them or close it, and so get the node sealed.
If new connections hang, borrowing begins only after the `connect_timeout`.
