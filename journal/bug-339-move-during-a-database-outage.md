# Bug 339: moving shards are closed for a whole outage of the database

**Open.** No record is lost.

**How it showed.** Found by the review of `72a49042`. The database went silent during a drain, and the moving streams took no appends or reads until it was back. No node had failed.

**The cause.** An owner closes its shards before it commits their release, and must keep them closed while that commit is in doubt, or there could be two owners. The next owner needs the database to adopt them.

**The test** is `a_moving_shard_takes_appends_while_the_database_is_down`, which is expected to fail.

## A model of the alternatives

`testing/model/tests/handoff.rs` checks one move in every order of its steps, with a database that may fail for good. It is a sketch, and runs no code of the node.

| Who decides | Result |
|---|---|
| The database, as built | Safe, but the shard can stay closed |
| The old owner, after a timeout | Two owners, and lost appends |
| A conditional PUT, which each owner must win before it opens | One owner. But if the release was committed too, and the old owner dies, no recovery replays its later appends. |
| The same, and recoveries obey that key | Safe, and the shard is served |

So a fix is possible, but only if the store overrules a committed release. **It was not built,** since it is not small, and any part that was missed would lose records:

- Recoveries, backups, rebuilds, sweeps and the owner's later commits all take ownership from the database. Each would have to read those keys.
- Relays route by the map, and one that has seen the release would send its calls to the wrong node.
- A shard that has refused a call must not accept a later one in the same stream epoch, or a client's appends could change places. Only the database gives out epochs.
