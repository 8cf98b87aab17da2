# Bug 311: an outage that outlasts a TTL deletes the stream

**Found by** the review of `72a49042`. Streams with a TTL of 60 s were gone after all nodes had been down or paused for 105 s, though their clients never stopped asking.

**The cause.** A TTL ran on while its shard could serve nobody, and a refused call was no use.

**The rule** is now that no TTL ends before its clients have had a chance to renew it. [`ShardOutages::rewind`](../../crates/core/src/stream/outages.rs) is all of it:
during an outage and the grace after it, a TTL is judged as of the outage's start. The grace is as long as the outage or the TTL, whichever is shorter.

| An outage begins | Who notes it |
|---|---|
| At a dead owner's last heartbeat, or at the stall that the heartbeat reports | The recovery, in its one commit |
| When a shard closes for a release | The release's commit |
| When an owner is paused, saturated or cut from the store for 2 s | That owner, at the first decision or within 0.5 s |
| When a live node cannot reach the owner | That owner, from the node's heartbeat |
| When any node has been saturated for 6 s | Every owner, from the report that a sealed node also sends for its readers |

An owner that wakes can send a heartbeat and die before it has committed its pause. So a heartbeat's time is held back to the start of any outage that the database lacks.
Its other readers take that time only as a lower bound.

A call that an owner refuses for a full WAL renews the TTL as any other call does.

So does a request that a tenant's limit refuses. Its relay [collects the names](../../crates/membership/src/refusals.rs), and reads nothing from each stream, at up to 1,000 streams a second for each subject.
For that it now parses the body of a refused batch call, which it used to read and drop. To count such refusals as an outage would have let one tenant stop all expiry.
The tests are `a_read_that_a_tenants_limit_refuses_renews_the_ttl`, which was expected to fail, and the two after it.

| Option | Why not |
|---|---|
| No expiry for a while after a shard opens | Expiry is lazy, so a stream that had lapsed a day before could be read and renewed. |
| A fixed grace of 10 s | Failovers every few seconds would end all expiry, and a device that writes every half hour would still lose its stream. |
| A whole TTL after every outage | With one move a week, a TTL of a month never ends. |
| Outages in memory only | After a restart the first node takes all shards and hands most on. A loop of crashes loses them too. |
| Outages in the cluster map | A new format, which works only once an upgrade is finalised |
| An object in the bucket | A GET in every adoption, and one key that all recoveries write |

So outages are rows of `tables` in SQL, under a hash at which no shard begins. They are written by commits that exist anyway, and read with the manifests. Release 0.2.0 never asks for them.

**The costs.**

- A TTL that lapses in an outage or just after it ends late, by at most the outage and its grace. While a node stays saturated, no TTL ends, and each owner makes one commit a second.
- An adoption reads one more row for each shard. One or two small commits follow it, for which no call waits. Appends and failovers have no further round trip.
- A stream whose deadline has not passed costs what it did.

**What is left.**

- A backup [has no outages](bug-442-rebuild-ends-ttls.md), and a node of 0.2.0 [neither writes nor ends any](bug-438-upgrade-revives-expired-streams.md).
- Refusals for memory or for a full link, and a relay that is cut from the database too, were left open. [The fix of bug 530](bug-530-clients-that-are-kept-away.md) has closed them.

**The tests** are in `crates/node/tests/cluster/ttl_in_outages.rs`. Two tests of clocks had demanded that a stop ends a TTL, and now demand that of retentions only.

`nothing_expires_sooner_or_later_than_promised` checks TTLs and retentions against [a model](../../crates/node/tests/streams/expiry_model.rs) of both promised bounds, in random histories of forks, renewals, changed settings,
evictions, moves, splits, pauses, stops and crashes. It has no tails, and no faults of the store. `FRESHET_EXPIRY_HISTORIES` asks for more histories.

The review's script `ttl_runs_out_under_clients_in_an_outage.py` gives 0 with `restart`, `pause` and `owner`.

**An independent trial** of the first fix. The scripts give 0. TTLs of 8 s outlasted a frozen store, that with kills, a pause of all nodes, and three crashes; idle streams stayed expired. A rebuild and a restore by prefix (442) and a mixed cluster (438) failed.
