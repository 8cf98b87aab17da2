# Bug 476: after a restart of all nodes, a failover waits for every page of a slow listing

**Found by** an independent test of [the WAL's witnesses](../decisions/witness-outside-the-store.md), on real processes, in two runs of two. The fix of [bug 7](bug-07-silence-of-a-listing-or-a-bucket.md) has caused it.

**How it shows.** A busy node is killed, and started 3 s later, while each listing takes 6 s. Once it is ready, it refuses appends for 12.9 s. With 0.2.0 that took 3.1 s. Nothing is lost.

**The cause.** After any stop of over 2 s, only the listing can confirm a WAL's end, and a full ring has two pages.

**The fix.** Reads cover the named rings, as in any seal whose listing is slow. Only unnamed rings need a listing, and their keys sort after the last named ring. So the recovery waits for a listing from there, which is one empty page as a rule.

**The cost** is one more LIST for each WAL after a stop of all nodes.

**The test** is `a_restart_waits_for_only_one_page_of_a_slow_listing`, which took 12.35 s without the fix. The finder's script shows no harm.

**What is left.** That one page is waited for, so a store that takes about 9 s for it still misses the 10 s. `a_lone_nodes_failover_after_an_outage_needs_no_listing`, whose listing never answers, is expected to fail.
It cannot pass beside `a_ring_that_no_witness_has_told_of_is_found_though_its_first_key_is_lost_too`, unless reads find a ring by any one of its keys. A ring can begin at any of 1,382 slots and has as many keys, so that takes two million GETs.
