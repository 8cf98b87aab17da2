# Bug 12: copies that passed for the original

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A drill's node had a copy of the database and, by mistake, production's bucket. Production was cut from the store for a few seconds,
so the drill took the bucket, and its deletions were real. And a node joined production with a stale copy of the bucket under the same name: half of
all streams then answered 500.

**Cause.** Three seconds of silence decided who had the bucket, and only a name told a bucket from its copy.

**Fix.** The pairing records each address at which a node has reached the database: host, port and database name, or a SQLite file's path. A starting node
refuses a new incarnation at any other, before it writes anything, unless other nodes claim the bucket for it within 6 s. `freshet adopt-database` is the
operator's word that the database has moved.

A joining node asks the three oldest running nodes whether they find the marker that it has just saved, and exits if they do not. The marker is the
cookie, so there is no new object to clean up. It waits for the answer for 2 s before it takes shards or recovers anything, and then goes on asking.

**Tests.** `a_copy_of_the_database_at_another_address_gets_the_bucket_only_by_a_command` and
`no_node_joins_running_ones_with_a_copy_of_their_bucket_that_has_its_name`.

**Cost.** A database that comes up at a new address while all nodes are stopped needs one command. A join takes one more connection and GET,
or 2 s if the older nodes are silent. The pairing has version 2.

**What is left.** A copy at the original's very address, or a copy of the bucket with no running node to ask: see [the promises](../docs/promises.md#copies).
`a_copy_of_the_database_at_the_originals_address_does_not_get_the_bucket` is expected to fail.

**Attempts to break it.** On real processes, a synchronous standby was promoted under running nodes, with all nodes stopped, and behind an address that stayed the same.
None needed a command, and a node that knew only the new host started. At an address that no node had used, the node refused until `adopt-database` had run, and then had
every record. That command refused a stale copy, an empty database, and a current copy beside running nodes. One fault came out: after a rebuild, nodes that
reached the database by another address than the command were refused ([bug 102](bug-102-rebuild-recorded-its-address.md)).

`Rig::intercept` now passes a joining node's question about its marker on to the node. Tests still get every link and probe, and no assertion changed, so they are as strict.
