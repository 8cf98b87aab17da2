# Bug 339: moving shards are closed for a whole outage of the database

**Open.** No record is lost. [A shorter move](../decisions/a-shorter-move.md) has narrowed it, and found more that a baton needs.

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

## A move by a baton

`testing/model/tests/baton.rs` checks a design that leaves the database in charge. The move is committed while the old owner still serves, and names both nodes. The new owner reads the manifest
and saves its marker. Only then does the old owner close the shard, flush its WAL, and send a *baton* with the entries that no checkpoint has.

| Variant | Result |
|---|---|
| As described, and the recovery of either node ends both nodes' parts and replays both WALs | Safe, and the shard is served whenever the database fails |
| The old owner closes once the move is committed | The shard can stay closed |
| A recovery deals only with the failed node | Two owners, and lost appends |

It is also the only way that we see to a move of 0.4 s. On a store of 30 to 150 ms, a drain under 8,000 appends a second delayed its streams by up to 1.03 s, of which 0.13 s is the append itself.

| While the shard is closed | Round trips to the store today | If each were trimmed | With a baton |
|---|---|---|---|
| The last batches | 1 to 2 | 1 to 2 | 1 to 2 |
| The last checkpoint: its blank, its PUT, the look for the claim, and the proof | 4 | 2 | 0 |
| The new owner's marker: its PUT, the look for the claim, and the read-back | 3 | 2 | 0 |
| In all, at about 100 ms each | 0.9 s, as measured | 0.55 s | 0.15 s |

**Neither was built.** Trimming misses the 0.4 s, and touches the proofs against a swapped bucket. The baton needs all of this, and any part that was missed would lose records:

- A shard has two owners in the map, so recoveries, audits, sweeps, backups and rebuilds must each take both WALs, in order.
- The old owner lives on, so its ring must keep the shard's entries until the new owner has committed them. That is a second trim point.
- A recovery of one node must end the other's part: by that node's own commit, or by its seal.
- Relays must learn of the baton from the old owner's refusal, and the new stream epoch must be given out beforehand.
