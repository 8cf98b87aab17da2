# Bug 7: a seal goes on without a slow listing or a slow log bucket

The review of `72a49042` showed both cases, with its scripts `slow_log_bucket_is_not_waited_for.py` and `slow_listing_hides_a_forgotten_ring.py`.

**How it shows.** After forgotten writes, a short stream is served with 200, and its numbers are used again. The audit reports it only if it hears of a later object, and it too does without a third bucket that is slow.

**The cause.** A seal waits 1 s for the third log bucket, and [replaces a slow listing](../decisions/listing-a-sealed-ring.md) by reads that find a ring only by its first key. Without those timers, one fault would hold up a failover for good.

**The fix** is [a witness outside the store](../decisions/witness-outside-the-store.md), which also has the cost. The timers stay. A recovery for which no witness can have been running waits for its listing.

**The tests** are `a_witness_stops_the_shards_while_only_a_slow_bucket_has_their_records` and `a_ring_that_no_witness_has_told_of_is_found_though_its_first_key_is_lost_too`.

A writer with peers [now waits for a witness](../decisions/named-witnesses.md): `no_stream_is_served_without_acknowledged_records_that_only_a_slow_bucket_still_has`.

**What is left** is a batch whose only remaining copy is in a silent bucket, if its writer was alone and without its database, or its witnesses forget too.
Until that bucket answers, all looks as it does after the plain loss of a zone, which must be served within 10 s. A longer wait would only move the limit.
[The proof](../decisions/witness-outside-the-store.md#what-stays-impossible) runs as the test `a_forgotten_write_and_a_silent_bucket_leave_what_the_silent_bucket_alone_would`.

**A later independent check.** Both scripts now end in a report, with no short read. Five runs of random faults under load, and a rolling upgrade, lost nothing. With slow listings, a restart of all nodes now takes over 10 s (476).
