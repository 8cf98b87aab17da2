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

**The lineage.** That left a copy at the original's very address. So the pairing, in version 3, also records what a restart and a failover keep, and a dump or a copied file does not: PostgreSQL's
system identifier with the OIDs of the database and of a table, or the time at which a SQLite file was created. Another lineage is treated like another address. It does not count for a SQLite file with its bucket
beside it, since that folder may be moved as a whole. The test is `a_copy_of_the_database_at_the_originals_address_does_not_get_the_bucket`. The cost is one command after a dump is restored in place, or after `pg_upgrade`.

**What is left, and why it must be.** A copy of the server's files at the original's address: `a_copy_of_the_servers_files_at_the_originals_address_does_not_get_the_bucket`. With all nodes stopped, promote a standby and
give it the primary's address. In one history the primary is dead, and nodes must follow that failover by themselves. In the other it lives on, and this is a drill that must harm nothing. The starting node sees the same database and the same bucket.

Likewise a copy of the bucket under the original's name, with no running node to ask. If nothing has been written since the copy, it answers every request as the original would, and a restart on the original must succeed.
If something has, the heartbeats and the manifests show it, but for [the last moment](../../docs/promises.md#copies).

**Attempts to break it.** On real processes, a synchronous standby was promoted under running nodes, with all nodes stopped, and behind an address that stayed the same.
None needed a command, and a node that knew only the new host started. At an address that no node had used, the node refused until `adopt-database` had run, and then had
every record. That command refused a stale copy, an empty database, and a current copy beside running nodes. One fault came out: after a rebuild, nodes that
reached the database by another address than the command were refused ([bug 102](bug-102-rebuild-recorded-its-address.md)).

`Rig::intercept` now passes a joining node's question about its marker on to the node. Tests still get every link and probe, and no assertion changed, so they are as strict.

**Attempts to break the latest fix.** A trial's dump and copied SQLite file at the original's address were refused, while an upgrade, `VACUUM FULL`, a promoted standby and a moved folder needed no command.
But a dump passed for an original that had itself been restored from a dump, on a server from the same image: the identifier and the OIDs are then the same.

**The fix of that.** The lineage also has a random number, which is kept in the comment of a type beside that type's OID. The type is created after everything else, so a restore gives it another OID, and the number is then drawn anew.
The test is `a_dump_of_a_restored_dump_has_another_lineage_on_a_server_from_the_same_image`. It costs version 4 of the pairing, a durable write wherever the lineage is read, and one start on which the lineage of version 3 is not compared.
A role that may not create the type has the lineage as it was.

**Attempts to break that.** A trial found that no node started if an event trigger forbade its role to change the schema. That error is now passed over too, and the test is
`the_lineage_can_be_read_though_a_trigger_forbids_changes_to_the_schema`. The fix had also brought in [bug 191](bug-191-grant-changes-the-lineage.md).

## Is any action safe in both histories?

Stop all nodes, and clone the database's machine, disk and all. In one history the original has lost its power and starts again. In the other it lives on, and the clone starts at the same address in another network, with the bucket's credentials.
A node gets the same answers in both, from the database, the bucket and its silent peers, for as long as the original stays silent. So it acts alike in both.

In the first history it must serve without an operator, and must in the end carry out a client's deletion and purge. So in the second it destroys the original's records on the same request.
No wait helps, since the original can stay silent for longer. To keep the data breaks the purge. That leaves only to refuse, which breaks the start after a power loss.
So no fix has both properties, unless it has an input that a clone lacks. Credentials are such an input, which is why a drill must get none for the original.

Two attempts were run against the 93 tests of copies, pairings, rollbacks and restarts:

| Attempt | Result |
|---|---|
| Refuse every new incarnation that no running node vouches for | The copy is refused. So is the restarted original: `a_restarted_database_needs_no_command_beside_running_nodes_or_at_any_address_in_use` fails, as does one more test. |
| Wait 35 s for the original's leases, as `adopt-database` does | The copy still gets the bucket. By reading, that ends the original's stale reads, and takes every start after a power loss past the promised 10 s. |

These were weighed on paper:

| Idea | What stands against it |
|---|---|
| The times or inodes of PostgreSQL's files | They need a superuser, a `chown` at a container's start changes the times, and a disk's clone keeps them. |
| PostgreSQL's timeline | It tells a promoted standby, which must be followed, and not a copy of the files. |
| The ID of the node's machine | Nodes keep no state, and may all come back on new machines. A clone keeps the ID. |

The same argument holds for a copy of the bucket under its name, to which the original has added nothing.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
