# Next owners (removed)

**Status:** not built. It was tried and removed, and new owners [prepare once they are announced](serving-before-the-checkpoint.md#who-reads-what).

**The problem.** A new owner begins with cold caches. It loads its shards' filters before it serves, and each stream's head at its first call.

**What was built.** `db75a769` has `--warm-next-owners`. Each writer named a next owner for each shard in its heartbeat, in another zone if balance allowed. A named node loaded those shards' filters and recent heads at background priority, and again after each checkpoint.
A name was only a hint, and no safety rested on it.

**Why it was removed.** New owners are announced as soon as a node is sealed, and load their caches while the WAL is being fenced and the marker stored. That takes about 0.7 s, and only the filters of recent checkpoints are waited for.
With 20,000 idle streams on four nodes, one run each way showed no gain beyond the noise: a kill took 0.9 s against 1.0, and a pause 2.5 s against 2.1.
It was meant for tens of millions of streams a node, and was never measured there. But that is where memory for filters is shortest, and it doubled what each node caches.

**Why no node follows a WAL.** At 150,000 appends a second on three nodes, the shards opened 0.23 to 0.53 s after the recovery's commit. About 0.3 s of that is the map and the marker, so following could gain about 0.2 s.
By arithmetic, three followers would make 150 GETs a second for each writer, about $156 a month at S3's prices, and each would decode all that the writer logs. So a new owner [begins to replay](serving-before-the-checkpoint.md#who-reads-what) when it is announced.
