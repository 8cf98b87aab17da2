# Bug 211: records outlast their retention (partly open)

Found by the simulation, in 2 of 6,000 seeds. No read that begins a sixteenth after a retention has ended may get the record. Both cases were known as costs of other fixes. Nothing is lost by them.

**A record that was acknowledged during its owner's recovery** lasted longer by as long as the recovery's fences took. The recovery had listed the receipts before that, took the batch for unacknowledged,
and so counted its retention anew, as [bug 23](bug-23-retention-before-acknowledgement.md) asks.

**The fix.** Before it does that to a write with a retention, a recovery reads the last receipt again, once its fences are in.
The test is `a_record_that_is_acknowledged_during_its_owners_recovery_lasts_its_time_and_no_longer`, which fails without the fix.

**The cost.** If a dead node's WAL ends with an unacknowledged write to a stream with a retention, its failover takes a listing and a GET longer, and at most 1 s for each round of fences.
A receipt that lands during that second read is still missed, and its records last longer by as long as the read took. A TTL still counts anew, since a write does not say whether its stream has one.

## What is open

**After a stop of all nodes, a slow clock holds the time back.** If the first node to start has a clock that is slow by less than the stop has lasted, that much of the stop counts towards no TTL or retention.
The test is `a_stop_counts_in_full_though_the_next_nodes_clock_is_a_little_slow`, which is expected to fail.

No fix keeps both halves of the promise. That node sees the same as after a shorter stop, during which the database's clock and the store's jumped ahead. To follow those two would delete records early then,
which was [bug 1](bug-01-wrong-clocks.md), and is worse.
