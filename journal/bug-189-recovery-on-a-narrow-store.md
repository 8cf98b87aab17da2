# Bug 189: a recovery reads a long WAL many times from a narrow store

Found by a tester, when `scripts/promise-check --only floods` left shards away for 60 and 115 s on a busy machine. It is at `070fa5e` too. Nothing was seen lost.

**How it showed.** On an idle store of 30 MB/s, the failover of a writer with 173 MB of WAL took 95 s, and read 2.5 GB. If the other nodes were restarted meanwhile, it took 187 s, and read 5.6 GB.
Unlike in [bug 81](bug-81-failover-in-a-flood.md), no append competes.

**The causes**, from the logs and the code:

- A WAL's objects are read side by side, and their sizes are unknown, so congestion control counts each as small. They share the link, all time out after about 1.2 s, and each is sent up to twice more.
- A recovery that takes 1.5 s is hedged by another node, and later by a third. Each reads the whole WAL.
- After two deaths among those nodes, the WAL is replayed shard by shard, and read once for each shard.

**The test** is `a_recovery_reads_a_long_wal_only_once_from_a_narrow_store`. It shows the first cause alone.

**The fixes.** A longer timeout would slow every failover that loses a GET, since a node cannot tell a slow read from a lost one. So a reader asks for 32 objects at first, and then for as many as the bucket
has shown that it delivers in 0.6 s. That costs a healthy store one more round trip. And a recovery now [reads only the WAL's end](serving-before-the-checkpoint.md), so its hedges read little.

**What is left.** Each new owner reads the WAL once. A WAL whose first 32 objects are small, and whose later ones are large, is still asked for all at once.
