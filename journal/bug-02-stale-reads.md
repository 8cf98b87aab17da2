# Bug 2: a former primary, or a restored database, confirmed a replaced owner

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node was cut off together with the PostgreSQL primary, the standby was promoted, and the stream's new owner acknowledged
a record. The old owner answered 200 without it for as long as the cut lasted. So did a replaced owner that met a database from before its seal.

**Cause.** The read barrier took any answer without news for proof. A query without news did not wait for the synchronous standby,
and did not say which incarnation of the database had answered.

**Fix.** Every query of the command log calls `make_durable`, and returns the incarnation. The barrier accepts only the incarnation that has
claimed the bucket, since the claim was checked against the progress markers. Otherwise it uses a WAL batch, as for a slow database.

**Tests.** `a_primary_that_its_standby_has_replaced_tells_no_owner_that_there_is_no_news`, on PostgreSQL, and
`a_replaced_owner_gives_no_stale_read_though_the_database_has_forgotten_its_seal`.

The simulation had found the second case, and `e78f660` made it excuse every read after a restore, saying that only a write for each read could
help. That was part of bug 71. The excuse is deleted, and `a_database_that_has_forgotten_a_seal_confirms_no_read` brings the case out.

**Cost.** Nothing without a synchronous standby. With one, each query is a commit that waits for it: by the query intervals, 4 a second for an idle node,
and at most 250 for one that serves small reads, or 10,000 for the cluster. A read waits for that commit. While the standby is down, and for about
a second after a restart of the database, reads take as long as appends. The schema is unchanged.

**What is left.** A node that is cut from the store, and still reaches its own database, cannot learn that an operator has given the bucket to
another database. Only a proof from the store for every read could tell it, and reads would then end whenever the store is down.
That is `a_node_that_is_cut_from_the_store_gives_no_stale_read_after_another_database_took_over`, which is expected to fail.

No fix is possible. Take two histories of a node that reaches its database, and neither the store nor a peer. In one, the store is down, and reads of records in memory must go on for as long as that lasts. In the
other, a rebuild has taken the bucket, and its cluster has acknowledged a record, so the read must fail. The node gets the same answers in both. A lease from the store would end the reads of the first history,
and would rest on the node's clock. Nor can the rebuild wait for that node or tell its database: it must succeed when both are lost, and cannot tell lost from cut off.

**Attempts to break it.** The test on PostgreSQL fails when `make_durable` is taken out of the query. A review found only the case above. The database's contract
tests now also compare the incarnation, and the simulation excuses less, so both are stricter.

**A check of the proof.** A tester found the proof sound, but only for a node that reaches no peer either. Nothing was run.
