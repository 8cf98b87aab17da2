# Bug 407: on PostgreSQL 11 a node retried for ever, and did not say why

Found by the review of `72a49042`. The schema uses `vacuum_truncate`, which came with PostgreSQL 12. The log showed only that unknown parameter, and no document named an oldest version.

A node created a cluster and a stream on 12 and on 13, by hand. postgres.md now names 12, and on an older server the log says `this is PostgreSQL 11…; use 12 or later`, which was seen by hand too.
There is no test, since CI has only one PostgreSQL. The node still waits, as it does for a wrong password: the database has no error that ends a node, and it starts once the server has been upgraded.

**A later independent check.** On PostgreSQL 11, init logs the advice and waits. On 12, init, a failover, a backup, a whole restore and verify worked.

**A later independent check.** A node and `freshet init` on PostgreSQL 11.5 both logged the version and asked for 12 or later, and kept retrying, as the entry says.
