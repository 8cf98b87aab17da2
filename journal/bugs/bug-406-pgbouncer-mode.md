# Bug 406: the manual named no mode for PgBouncer

Found by the review of `72a49042`. operating.md advised PgBouncer, and with its defaults a sixth node did not start: in session mode, five nodes' connections hold the whole pool of 20.

The page now names `pool_mode = transaction` and `max_client_conn`. That is the mode in which the `pgbouncer::` tests of `testing/e2e/tests/database` run. No code has changed.

**A later independent check.** Init and seven nodes ran behind PgBouncer in transaction mode. Four stops and a kill lost no record.

**A later independent check.** Eight nodes started behind PgBouncer in transaction mode, with its default pool. After one was killed, all 100 streams read back. It held.
