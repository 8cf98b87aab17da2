# Bug 68: a cluster with a fully pinned writer never called itself balanced

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** At `070fa5e`, `freshet-sim --seed 7011231`, and `--seed 21001102 --log-stores 1`, waited for balance for ever. An operator would have seen
`"balanced": false` with no shard moving.

**The cause.** The coordinator wanted four writers, and had them. But each node judged the balance by counting the nodes with unpinned shards, found three,
and chose them by zone. That left out a node with shards, so it expected moves that nobody would make.

**The fix.** Only the coordinator knows its number, so a node accepts the balance for any number between the nodes with unpinned shards and the nodes with any.
With that change alone, both seeds pass on `070fa5e`.

**The test** is `a_cluster_is_balanced_although_one_writer_has_only_pinned_shards`. Its first version had all nodes in one zone, and passed without the fix.

**The cost.** None. Only the report changes.

**Attempts to break it.** Only a review was made. The range of numbers has one member unless a node's shards are all pinned, so no other cluster is judged differently.
