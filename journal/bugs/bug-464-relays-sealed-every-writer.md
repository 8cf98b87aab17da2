# Bug 464: relays that were cut off got every writer sealed

**How it showed.** Found by an independent test of the core. Four nodes of weight 0 were cut from three healthy writers. All writers were sealed, and no shard had an owner until the cut ended.

**The cause.** A writer was blamed for a partition if it had lost a majority of the nodes, whether or not any of those could take its shards.

**The fix.** A node that has lost every owner, and has no weight or no store, is blamed itself. It then stops being ready. One writer that the relays cannot reach is still sealed, since the others can take its shards.

**The test** is `a_majority_that_cannot_take_shards_gets_no_writer_sealed`.

**The cost.** The clients of that majority must go to the writers' side.

## Standbys with default flags

An independent trial passed the case of weight 0. But four standbys that lost both the writers and the store still got the writers sealed, in four runs of four, and streams were away for 13 s.

**The cause.** An idle standby asks nothing of the store, so it reported no stall, and passed for a node that could take shards.

**The fix.** A node probes the store as soon as its links to all owners fall silent. A node that has lost every owner counts against them only once its own report lists them all as unreachable, by when that probe has had its time.
An owner that has died meanwhile no longer hides that a node has lost all the others.

**The test** is `a_majority_of_standbys_that_loses_the_writers_and_the_store_gets_no_writer_sealed`. It failed in 10 seeds of 10 without the fix.

With that fix, the finder's script passed once, and failed once on overloaded cores. By reading, a writer that itself waited 0.6 s for the store lost its protection, and so did all writers for a moment when a new owner appeared.
That is open, and has no expected failure.

**The cost** is some 25 small requests a second from each node that reaches no owner. Standbys that lose the store only after that probe still get the writers sealed.

## The rest

Both open cases had one root: a standby's complaint counted unless several other things held too. Now a node without shards that has lost the store gives way to any owner.
Sealing that owner cannot help it, since it could not take the shards. `standbys_that_have_lost_the_store_get_no_writer_sealed_whichever_others_they_reach` has both cases.

**The cost:** while the store is down for all nodes, a writer that is cut from the standbys is not sealed for that. No recovery could run then anyway.
