# Bug 106: drains of all nodes at once were all accepted

**How it showed.** Found by a trial. Three `freshet cluster drain` commands began together, one for each node. None was refused, and every weight was 0.
When an owner then died, its shards got no new one.

**The cause.** Each node looked for another node with a weight in its own map, before it proposed the command.

**The fix.** An operator's drain is a command of its own, `Drain`, which changes nothing unless another live node has a weight when it is applied. The node waits
until its map has the command, and answers 409 if the weight is still there. A node that is being stopped still sets its weight to 0 whatever the others have.

**The test** is `of_drains_of_all_nodes_at_once_one_is_refused`. Without the fix, all three were accepted.

**Its cost.** A new command in the log. `POST /weigh` waits for one query of the database.

**What has not changed.** The trial's script now has one drain refused, and then kills the only node that has a weight. Its shards still wait until a node joins or is
weighed, as they would after two drains in a row: [a drained node is never given shards](../../docs/cli.md). That is meant, and
[the guide to operating](../../docs/operating.md#writers-and-standbys) now says what follows from it.

**Attempts to break it.** In a trial's 40 rounds of simultaneous drains of all three nodes, exactly one kept its weight each time. Drains while the
database was frozen failed, and changed nothing.
