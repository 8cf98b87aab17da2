# Bug 290: a late first record lands after an erasure that found nothing

**How it showed.** A producer looks up a free name and sends its first append, which lies in a frozen node's socket. The append ends as `unknown`, or its process dies.
The user is erased, which finds no stream. The node wakes, and the record is stored.

**The cause.** [The first record now takes one commit](../decisions/first-record.md). Before, a record was sent only once its stream existed, so every later erasure found that stream,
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

**What was built** is a [fence in the cluster map](../../crates/core/src/cluster/prefix_fences.rs), which follows splits and failovers by itself:

1. Every owner makes a batch durable, and tells its number.
2. A command puts the prefix's keyed hashes and each shard's logical time into the map. A free name under the prefix counts as deleted at that time.
3. Every owner makes another batch durable, once its map has the fence. Whatever was decided without the fence is then in the erasure's listing.

By count, that costs two WAL commits and one command for each erasure. Once a cluster has a fence, a call on a free name takes a SHA-256 for each segment. Neither was timed.
The map joins its oldest fences into one for all names, and a rebuild fences all names.

The price is that an erasure by prefix needs the database. An append without a condition is not refused, since it looks like a new one.
The tests are `an_erasure_of_a_prefix_refuses_a_first_record_that_is_on_its_way` and the two that begin with `an_erased_prefix`.

## Refusals of other names

At five erasures a second, 9 of 543 creations outside any erased prefix got `deleted_since`, within seconds of their look-ups. Nothing was done, and Freshet's producers then look up again.
But a first record that is in doubt ends as `unknown`, and a program that takes the code at its word concludes that its stream was deleted.

**The wrong guess** was that the fences were the cause, since the map kept only 128, and fewer with over 32 shards. But a build from before the fences refused 6 of 545 in the same trial.
A young shard is compacted from its oldest run every minute or so. That dropped tombstones which were a second old, and every free name of the shard then counted as deleted at their time.

| Cause | Fix | Cost |
|---|---|---|
| A young tombstone was dropped. | It is kept for a 288th of `--reclaim-within`, which is five minutes. Its table still obsoletes, so a purge or the next rewrite drops it. | A rewrite of the shard comes up to five minutes sooner. After a last deletion there can be one more. |
| An old fence covered all names. | It keeps its marks, and shares only its times. It covers all names after 2,000 erasures or more, with any number of shards. | Up to 128 KiB in the map |

In trials of 90 s on three nodes, with kills and pauses, 11 of 469 and 12 of 460 were refused before, and none of 486 afterwards.

No bounded memory of deletions can answer exactly. So `deleted_since` still means that the name *may* have been deleted, and that nothing was done. A look-up of an unused name gets it
after those five minutes or 2,000 erasures, and across a purge or a rebuild. A code of its own for that case was not added: released clients would not retry it.

**An independent check** made 38 creations, each after other names' deletions and among kills, splits and compactions. None was refused, and no purge left a deleted name in the bucket.
By the code, one case is left. A merge of newer runs keeps only the time of its oldest deletion. If a compaction of all runs follows within five minutes, with no deletion between, it takes that merge's young tombstones for old ones.

The tests are `a_compaction_after_another_names_deletion_refuses_no_first_record_and_a_purge_drops_that_name` and `a_fence_covers_its_prefix_alone_until_it_is_old_and_then_all_names`.
