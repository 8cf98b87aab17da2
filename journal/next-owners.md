# Next owners

**The problem.** A new owner begins with cold caches. It loads its shards' filters before it serves, and each stream's head at its first call.

**The design.** With `--warm-next-owners`, each writer names a next owner for each shard in its heartbeat, in another zone if balance allows. A named node loads those shards' filters and recent heads at background priority, and again after each checkpoint.
A name is only a hint. A failover or a drain follows it unless that would load one node 15% more than a fresh choice. It is in no map, so it costs no command, and no safety rests on it.

**Why it is off by default.** Without it, new owners are announced as soon as a node is sealed, and load their caches while the WAL is being fenced. That takes about 0.4 s, which is enough for the filters of a few million streams.
With it, each node caches about as much again, and reads parts of each of its peers' checkpoints.

**Why a next owner does not follow the WAL.** At 150,000 appends a second on three nodes, the shards opened 0.23 to 0.53 s after the recovery's commit. About 0.3 s of that is the map and the marker, so following could gain about 0.2 s.
By arithmetic, three followers would make 150 GETs a second for each writer, about $156 a month at S3's prices, and each would decode all that the writer logs. So a new owner [begins to replay](serving-before-the-checkpoint.md#who-reads-what) when it is announced.

## What remains

- The option has not been measured with many streams. With 20,000 idle ones on four nodes, one run each way showed no gain beyond the noise: a kill took 0.9 s against 1.0, and a pause 2.5 s against 2.1.
- A planned move still checkpoints before it releases. It could defer its WAL as a failover does.
