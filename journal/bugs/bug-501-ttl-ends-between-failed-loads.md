# Bug 501: a cold stream's TTL ends while its loads fail, if its clients pause

**Found by** an independent test of expiry. The store failed the reads of runs for 55 s, and clients retried after 0.3 s. All of their streams, with a TTL of 40 s, were then gone.

**The cause.** The fix of bug 449 noted each slow load as an outage of its own, when the load ended. By then the grace of the load before could be over, and that outage forgotten. A pause longer than a load broke the chain in any case.

**The fix.** A shard is now out from a failed load until that head can be read. The owner [tries that itself](../../crates/owner/src/jobs/outage_watch.rs), so no client's pace matters.

Every outage is noted some seconds after its start, as for a WAL's lag or a relay that is cut off. So an owner also remembers an outage for 10 s beyond its grace, in memory only. And slow loads of producers and of ages now count, as those of heads do. Neither has a test of its own.

**The cost.** While loads fail, each shard that has met a failure has one more load under way, and its owner makes one commit a second.

**The test** is `a_ttl_outlasts_failed_loads_however_its_client_pauses_between_them`.
