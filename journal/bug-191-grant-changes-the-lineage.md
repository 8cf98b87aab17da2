# Bug 191: a grant makes the database pass for a copy

**Open.**

**How it shows.** Found by a tester. The nodes run with a role that may not change the schema, and that role is later granted `CREATE`. After the next restart of the database and of all nodes,
each node takes the database for a copy and exits. `freshet adopt-database` ends that, and nothing is lost.

**The cause.** The last fix of [bug 12](bug-12-copies-that-pass-for-the-original.md). Whoever first reads the lineage with that right adds a random number to it.

**No fix has been tried.** Only a node that records the lineage should add the number. The fix of bug 12 stays, since a dump that passes for the original loses records.

**The test** is `a_grant_to_the_nodes_role_does_not_change_the_lineage`, which is expected to fail.
