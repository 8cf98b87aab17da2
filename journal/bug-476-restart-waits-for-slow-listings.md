# Bug 476: after a restart of all nodes, a failover waits for every page of a slow listing

**Open.** **Found by** an independent test of [the WAL's witnesses](witness-outside-the-store.md), on real processes, in two runs of two. The fix of [bug 7](bug-07-silence-of-a-listing-or-a-bucket.md) has caused it.

**How it shows.** A busy node is killed, and started 3 s later, while each listing takes 6 s. Once it is ready, it refuses appends for 12.9 s. With 0.2.0 that took 3.1 s. Nothing is lost.

**The cause.** After any stop of over 2 s, only the listing can confirm a WAL's end, and a full ring has two pages.

**A way to fix it,** untried: the keys of unnamed rings sort after the last named ring, so one page from there would do.

**The test** is expected to fail: `a_lone_nodes_failover_after_an_outage_needs_no_listing`. Its listing never answers.
