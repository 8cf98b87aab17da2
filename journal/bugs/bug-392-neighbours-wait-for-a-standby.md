# Bug 392: another application's wait for a standby stopped every failover

**How it showed.** Found by the review of `72a49042`. A session in another database committed with `remote_apply` while the standby applied late. Freshet's own commits would have been confirmed at once, but all were refused.

**The cause.** `make_durable` refuses to wait once a session has waited half a second for the standby, so that waits do not use up the connections. It counted every session of the server.

**The fix.** It counts only sessions that hold a lock on this database's `freshet.barriers`, as each of Freshet's waiting commits does. `pg_locks` is read only while some session is stuck.
An existing database gets the new function when a node or a command first reads its identity. Either release works with either function, so the schema's version stays.

**The test** is `another_applications_wait_for_the_standby_stops_no_write`. It also puts the old rule back, sees a write fail, and has the function replaced. The review's script `neighbours_commit_stops_all_failovers.py` finds no harm.

**A later independent check.** With the waiting commit in Freshet's own database, and a node killed, no append waited over 0.9 s.
