# Five older stops that stay

**Status:** not built. The review of `d26fb34c` named a remedy for each. These were worked out on paper, and none loses a record.

## Standbys that turn unready

If the only writer freezes while the database is down, the standbys fail `/ready`. The remedy was to keep them ready while they reach each other.

But they see just the same if one partition cuts them from the writer and the database. The writer then serves, and only their `/ready` sends their clients to it.
`nodes_that_reach_only_each_other_send_their_clients_elsewhere` demands that. The store cannot tell the cases apart, since a writer without clients writes nothing.
So the remedy would strand clients after one fault, to spare them a reconnection after two, when no stream can be served anyway.

## Moves while listings are slow

A handoff is put off unless its blank is proved within 5 s. It could wait for that proof however long, since [the last run needs no other](a-shorter-move.md).

That holds only if the last checkpoint is one object, whose first PUT succeeds. Before it, the earlier checkpoints must be committed, which takes a listing during which no new one begins.
With listings of 8 s, only a node that takes under about 1 MB a second would move, and such a node needs no relief. A busier one would fill its WAL, and each failed PUT would seal a sound node.
A whole fix must [leave the WAL to the next owner](proving-uploads.md#handoffs), which needs a second trim point. Meanwhile the shards stay open.

## A move during an outage of the database

[The models](../bugs/bug-339-move-during-a-database-outage.md) of bug 339 stand: every design in which only the database decides can leave the shard closed. The check just before closing is built already.
What remains is a second owner in the map, which recoveries, rebuilds, backups and sweeps must all know of.

## Two lost unused keys

The proof in [bug 310](../bugs/bug-310-two-lost-unused-keys.md) now holds only for a writer that is alone, which is the case in its test. Any other acknowledges nothing without [a witness](named-witnesses.md).
The highest statement would be an upper bound of its WAL if all of these held:

- The database has not restarted since the stored heartbeat, which is not flushed.
- Every peer that the heartbeat names has answered, and has been running since then.
- One of them is still live in the map, so that no later heartbeat can have named nobody.

The model has neither named witnesses nor their restarts. A mistake there would turn a stop after two lost objects into a silent loss.

## A second log bucket that fails

[Bug 360](../bugs/bug-360-restart-kept-a-lost-cookie.md) takes an emptied bucket, a restart during its outage, and the failure of another within seconds. Its remedy is a new command that changes which buckets count for a running WAL,
and so the quorum that its fences need. The model has no such change.
