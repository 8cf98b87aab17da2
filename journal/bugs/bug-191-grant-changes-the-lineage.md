# Bug 191: a grant made the database pass for a copy

**How it showed.** Found by a trial. The nodes run with a role that may not change the schema, and that role is later granted `CREATE`. After the next restart of the database and of all nodes,
each node takes the database for a copy and exits. `freshet adopt-database` ends that, and nothing is lost.

**The cause.** The last fix of [bug 12](bug-12-copies-that-pass-for-the-original.md). Whoever first reads the lineage with that right adds a random number to it.

**The fix.** A database also has its recorded lineage if that is its own without the number. The next claim then records the number. A lineage that was recorded with a number matches only that number,
so bug 12 stays fixed. A number that came with a dump is left out, since it is replaced after a grant.

Letting only the node that records the lineage add the number would not do: that node can die between the two steps.

**The tests** are `a_grant_to_the_nodes_role_does_not_change_the_lineage`, which was expected to fail, and `a_number_from_a_dump_is_no_part_of_the_lineage`.

**The cost.** A grant protects against [a dump on a server from the same image](bug-12-copies-that-pass-for-the-original.md) only once the database has restarted, and the bucket has been claimed again.
