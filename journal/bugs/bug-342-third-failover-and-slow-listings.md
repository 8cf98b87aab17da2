# Bug 342: with slow listings, a shard's third failover is late

**How it showed.** Found by the review of `72a49042`. With listings of 8 s and next to no data, the third failover in a row took 12 to 64 s.

**The cause.** An adoption stays declared until its replay is committed, which needs a listing. So a death counts as a crash in the adoption, though the shard has been served for seconds. After two, each shard opens only after its own listings.

**The fix.** An adoption whose shards are open is reported complete once its runs are uploaded. All that could crash on the WAL's data has been done by then, and only listings and the commit are left.
Reporting it at the opening would be too early: data that crashes the upload would never be quarantined.

**The test** is `a_shards_third_failover_is_in_time_while_listings_are_slow`. With listings of 15 s, its failovers took 1.9, 1.9 and 33 s before the fix.

**The cost.** While listings hang, a shard gains one WAL to replay with each death of its owner.

**A later independent check.** Three failovers in a row took about 3 s each, with slow listings.
