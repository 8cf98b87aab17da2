# Bug 342: with slow listings, a shard's third failover is late

**Open.** No record is lost.

**How it showed.** Found by the review of `72a49042`. With listings of 8 s and next to no data, the third failover in a row took 12 to 64 s.

**The cause.** An adoption stays declared until its replay is committed, which needs a listing. So a death counts as a crash in the adoption, though the shard has been served for seconds. After two, each shard opens only after its own listings.

**The test** is `a_shards_third_failover_is_in_time_while_listings_are_slow`, which is expected to fail. With listings of 15 s, its failovers take 1.9, 1.9 and 33 s.

**Not tried yet.** Counting no death after the shard has opened as a crash in its adoption.
