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

**Attempts to break it.** The test on PostgreSQL fails when `make_durable` is taken out of the query. A review found only the case below. The database's contract
tests now also compare the incarnation, and the simulation excuses less, so both are stricter.

## After a rebuild or `adopt-database`

A node that is cut from the store, and still reaches its own database, cannot learn that an operator has given the bucket to another database.
This was first called unfixable: to that node it looks like an outage of the store, through which reads were promised to go on. But that promise
was only a convenience, and a right answer outranks it.

| Option | Cost |
|---|---|
| A GET for each check | Every read waits for the store, and none outlasts an outage. |
| **A lease of 30 s from a GET that finds no later claim** | Reads end 30 s into an outage. A rebuild and `adopt-database` take 35 s, not 3. It assumes that uptime runs on during a pause. |

The lease counts from the GET's sending. The oldest three nodes make that GET each second anyway. The others make it at most every 5 s, and only while they are read from,
so an idle cluster costs no more. Their first read after 30 idle seconds waits for one GET, and fails if the store is down.

The commands wait *before* they write the database, so a killed one leaves nothing on which a node could start, and no deadline is stored. A rebuild replays its WALs
meanwhile. A restore does not wait, since no node has run in its bucket.

Until an adopted database has its first marker, the former one can take the bucket back, and get new leases. The first attempt therefore made every starting
node wait if it found another database's claim. In the simulation, 30 of 500 seeds then went unserved for too long, where a mistaken copy had left a claim.
Now only an adopted database without a marker waits again, which `Pairing::adopted_under` tells.

**Tests.** `a_node_that_is_cut_from_the_store_gives_no_stale_read_after_another_database_took_over`, and the four that follow it.

**An empty bucket** has no later claim either, so a node whose store's address led to one renewed its lease for ever. A renewal now needs a second GET, beside the first, to find the node's own claim:
`a_node_whose_store_leads_to_an_empty_bucket_gives_no_stale_read_after_a_rebuild`. That doubles an idle cluster's requests, to $6 a month. Renewing only every 5 s would have cost a fifth of that, but reads would then outlast an outage by only 25 s.

**An independent check.** Two real nodes were cut from the store, and `rebuild` or `adopt-database` was killed after 9 s and run again. No node started in between.
The old nodes' last answers of eight kinds, listings and feeds among them, were to requests 29.6 s after the cut. The first new append came after 54 s.
