# Bug 449: a TTL ends while the store answers 503

**Found by** an independent test of expiry. Streams with a TTL of 20 s were gone after the store had answered 503 for 30 s, or two of three log buckets had been down.

**The cause.** [The rule of outages](bug-311-ttl-ends-in-an-outage.md) asked whether the main store was silent. A 503 is an answer, and the log buckets are another store.

**The fix** asks what calls wait for, whatever the reason. A shard is out while the WAL's oldest batch has waited for 2 s, and for as long as the load of a stream's head has taken, from 2 s on.
A recovery begins the outage at the lag in the last heartbeat.

**The cost.** On a store that takes over 2 s for each write, no TTL of a busy shard ends. A load of a head reads the clock twice more.

**The tests** are `a_ttl_outlasts_a_time_in_which_the_wal_takes_no_write` and `the_ttl_of_a_cold_stream_outlasts_a_time_in_which_the_store_throttles_its_loads`.

**A later independent check.** No TTL ended while the store throttled, answered 503 until a restart, or had two log buckets hung.
