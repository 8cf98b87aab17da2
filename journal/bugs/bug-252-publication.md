# Bug 252: a publication of all tables stopped every failover

**How it showed.** After `create publication ... for all tables`, appends went on, but no node could be sealed or join.

**Cause.** PostgreSQL refuses to update or delete in a published table without a replica identity. Five tables of at most one row had no key, and so none.

**Fix.** They have `replica identity full`. A key would need a new column in each, and changes to the functions that insert whole rows.

An existing database gets it when a node or a command first reads its identity, and before `make_durable`, which the publication stops too.
The schema's version stays 7: either release works with either schema, and writing the row with the version would make the database a new incarnation.
The change waits 100 ms for its locks at most, since every node queues behind it. If it fails for that, or for lack of rights, the node warns and starts, and the next join tries again.

**Tests.** `a_publication_of_all_tables_stops_no_write_even_in_the_schema_of_an_earlier_release`, and the frozen dumps of both releases.

**An independent check.** Three loaded nodes of each earlier release were killed, a publication of all tables was made, and this release started and then lost a node. None of 20,320 and 23,580 acknowledged appends was lost.
