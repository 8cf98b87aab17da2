# Bug 290: a late first record lands after an erasure that found nothing

**How it showed.** A producer looks up a free name and sends its first append, which lies in a frozen node's socket. The append ends as `unknown`, or its process dies.
The user is erased, which finds no stream. The node wakes, and the record is stored.

**The cause.** [The first record now takes one commit](first-record.md). Before, a record was sent only once its stream existed, so every later erasure found that stream,
and its tombstone refused the copy. A late bare create could only make an empty stream. An erasure that found nothing left no tombstone.

**The fix** covers an erasure by name: it first leaves a tombstone if the name is free. That costs one more call, and for a free name one commit. Feeds report it as a deletion.
The test is `an_erasure_of_a_free_name_refuses_a_first_record_that_is_on_its_way`.

## By prefix

An erasure by prefix cannot know the name.

| Option | Why it was not built |
|---|---|
| A fence for the prefix in each shard | It must be durable, and follow splits, recoveries and rebuilds. That is a new kind of row, for a range of names in a tree that is divided by hashes. |
| The same in memory only | A failover forgets it, and frozen nodes and failovers come together. |
| Refusing look-ups from before a failover | Every first record in flight at a failover would end as `unknown`. |
| A life for each look-up, which an erasure waits out | It rests on clocks, and on a bound for every client's patience. |
| Raising each shard's time of forgotten tombstones | Each erasure would refuse every tenant's first records in flight, and write a table in each shard. |
| A count of erasures inside the look-up's answer | Exact, and owners would keep nothing. But the TypeScript and Python clients compare answers to tell streams apart, and the count would break that order. |

**What was built** is a [fence in the cluster map](../crates/core/src/cluster/prefix_fences.rs), which follows splits and failovers by itself:

1. Every owner makes a batch durable, and tells its number.
2. A command puts the prefix's keyed hashes and each shard's logical time into the map. A free name under the prefix counts as deleted at that time.
3. Every owner makes another batch durable, once its map has the fence. Whatever was decided without the fence is then in the erasure's listing.

By count, that costs two WAL commits and one command for each erasure. Once a cluster has a fence, a call on a free name takes a SHA-256 for each segment. Neither was timed.
The map keeps up to 128 fences, and joins older ones into one for all names. So a look-up that is older than those is refused once, and a first record that is in doubt by then fails. A rebuild fences all names.

The price is that an erasure by prefix needs the database. An append without a condition is not refused, since it looks like a new one.
The tests are `an_erasure_of_a_prefix_refuses_a_first_record_that_is_on_its_way` and the two that begin with `an_erased_prefix`.
