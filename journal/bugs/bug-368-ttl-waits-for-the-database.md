# Bug 368: a TTL lasts through an outage of the database

**Found by** the review of `72a49042`. A lone node was killed, and the database then failed for 40 s. A TTL of 4 s lasted 54.

**The cause.** A replay counts the clients of its writes as cut off. While the database is silent, an owner cannot learn that a relay is failing to reach it, so it waits for such clients. It did that even without any relay.

**The fix.** An owner that is the only live member does not wait. It costs nothing.

With several nodes the wait stayed at first, since a client may be retrying through a relay that is cut from the owner. Now [each peer tells the owner](bug-530-clients-that-are-kept-away.md#cuts) that it reaches it,
and `a_replayed_streams_ttl_ends_while_the_database_is_down_though_its_owner_has_a_peer` passes.

**The test** is `a_lone_node_waits_for_no_relays_readers_while_the_database_is_down`.
The review's script `ttl_outlasts_a_database_outage_after_a_failover.py` gives 0.

**An independent trial** of the first fix. The script gives 0.
