# Bug 211: records outlast their retention (open)

Found by the simulation, in 2 of 6,000 seeds. No read that begins a sixteenth after a retention has ended may get the record. Both cases were known as costs of other fixes. Nothing is lost by them.

**A record that was acknowledged during its owner's recovery** lasts longer by as long as the recovery's fences took. The recovery had listed the receipts before that, takes the batch for unacknowledged,
and so counts its retention anew, as [bug 23](bug-23-retention-before-acknowledgement.md) asks.
The promise now allows this: [every replayed write is renewed](bug-23-retention-before-acknowledgement.md#the-rule-for-a-failover). The test is `a_record_that_is_acknowledged_during_its_owners_recovery_is_renewed_like_any_other`.

**What failed.** A recovery read the last receipt again once its fences were in, and that test passed. But a receipt does not show that its acknowledgement was sent.
A trial had one hang, and land after the first listing, from an owner that was cut off. The retry was then acknowledged with the record already trimmed, in 4 of 7 runs, against none before.
A busy failover also took about 1.6 s longer. A lost record is worse than one that stays too long, so the fix was undone.

**After a stop of all nodes, a slow clock holds the time back.** If the first node to start has a clock that is slow by less than the stop has lasted, that much of the stop counts towards no TTL or retention.
The test is `a_stop_counts_in_full_though_the_next_nodes_clock_is_a_little_slow`, which is expected to fail.

No fix keeps both halves of the promise. That node sees the same as after a shorter stop, during which the database's clock and the store's jumped ahead. To follow those two would delete records early then,
which was [bug 1](bug-01-wrong-clocks.md), and is worse.

**Two fresh seeds of 0.2.0,** 910011596 and 920000837 with three log buckets, are this case. After a rebuild the first node's clock was 16 to 17 minutes slow, and it set the time 122 s and 83 s behind the database's.
