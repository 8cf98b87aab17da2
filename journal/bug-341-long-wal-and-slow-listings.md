# Bug 341: with slow listings, a long WAL delays its failover

**Open.** No record is lost.

**How it showed.** Found by the review of `72a49042`. With listings of 8 s and 3 MB/s of appends, a failover took 11 to 98 s.

**The cause.** A new owner holds replayed runs in 2.7% of its memory. It uploads each further range, and waits for a listing to prove that, before any shard opens. Slow listings also delay the dead node's commits, so its WAL is longer just then.

**The test** is `a_wal_that_its_new_owner_cannot_hold_in_memory_is_served_in_time_while_listings_are_slow`, which is expected to fail. With listings of 15 s, its failover takes 109 s.

**Not tried yet.** Serving from a range once it reads back, and proving all ranges before the commit.
