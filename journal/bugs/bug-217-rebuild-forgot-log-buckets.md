# Bug 217: a rebuild forgot the log buckets that had been turned off

**How it showed.** Found by a trial. A cluster was restarted without its log buckets, and lost its database before a sweep had cleared them. After the rebuild, a purge confirmed an erasure whose records stayed in those buckets for good.

**The cause.** Only the map knew of [retired log buckets](bug-11-purge-confirms-too-much.md). A rebuild took those of the roots' own nodes, and once the new nodes had marked the shards, no root named the old ones.

**The fix.** Each progress marker lists the log buckets that may hold a WAL, and a rebuild retires those of all roots. A node adopts a shard only after its map has known the shard's earlier owners, so no root misses a bucket that has the shard's records.

**The test** is `a_purge_clears_the_log_buckets_that_were_retired_before_a_rebuild`, which fails without the fix.

**The cost.** Markers have version 5, and are longer by those URLs. Versions 3 and 4 are still read, but name no retired bucket.
A marker can be older than the sweep that cleared a bucket. After a rebuild, a purge then waits until that bucket has been listed again, or is deleted.
