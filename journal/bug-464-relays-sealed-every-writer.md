# Bug 464: relays that were cut off got every writer sealed

**How it showed.** Found by an independent test of the core. Four nodes of weight 0 were cut from three healthy writers. All writers were sealed, and no shard had an owner until the cut ended.

**The cause.** A writer was blamed for a partition if it had lost a majority of the nodes, whether or not any of those could take its shards.

**The fix.** A node that has lost every owner, and has no weight or no store, is blamed itself. It then stops being ready. One writer that the relays cannot reach is still sealed, since the others can take its shards.

**The test** is `a_majority_that_cannot_take_shards_gets_no_writer_sealed`.

**The cost.** The clients of that majority must go to the writers' side.

## What is left

An independent trial passed the case of weight 0. But four standbys with default flags that lose both the writers and the store still get the writers sealed, in four runs of four, and streams are away for 12.8 to 13.8 s.
This is not traced, and has no test. The writers may be blamed before the standbys have reported their stall.

**A later independent check.** Only half fixed. With relays of weight 0, nobody is sealed. With default flags, and standbys that lose the writers and the store, streams were still away for 13 to 14 s, in four runs of four.
