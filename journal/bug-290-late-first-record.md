# Bug 290: a late first record lands after an erasure that found nothing

**How it showed.** A producer looks up a free name and sends its first append, which lies in a frozen node's socket. The append ends as `unknown`, or its process dies.
The user is erased, which finds no stream. The node wakes, and the record is stored.

**The cause.** [The first record now takes one commit](first-record.md). Before, a record was sent only once its stream existed, so every later erasure found that stream,
and its tombstone refused the copy. A late bare create could only make an empty stream. An erasure that found nothing left no tombstone.

**The fix** covers an erasure by name: it first leaves a tombstone if the name is free. That costs one more call, and for a free name one commit. Feeds report it as a deletion.
The test is `an_erasure_of_a_free_name_refuses_a_first_record_that_is_on_its_way`.

## What is left

An erasure by prefix cannot know the name. The copy must outlast both its client's patience and the erasure, and a record that was ever stored still never comes back.

| Option | Why it was not built |
|---|---|
| A fence for the prefix in each shard | It must be durable, and follow splits, recoveries and rebuilds. That is a new kind of row, for a range of names in a tree that is divided by hashes. |
| The same in memory only | A failover forgets it, and frozen nodes and failovers come together. |
| Refusing look-ups from before a failover | Every first record in flight at a failover would end as `unknown`. |
| A life for each look-up, which an erasure waits out | It rests on clocks, and on a bound for every client's patience. |

`an_erasure_of_a_prefix_refuses_a_first_record_that_is_on_its_way` shows it, and is marked as expected to fail.
