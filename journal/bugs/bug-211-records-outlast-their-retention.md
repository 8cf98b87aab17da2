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

**Why no fix is possible.** A record has a retention of 32 s, and the last node stops just after its append. The next node starts on another machine.

| | The stop has lasted | Wrong clocks | The node's clock has advanced by | The other two by | A read must |
|---|---|---|---|---|---|
| A | 35 s | The node's is 20 s slow. | 15 s | 35 s | Not get the record |
| B | 15 s | The database's and the store's are 20 s fast. | 15 s | 35 s | Get it |

The promises allow two wrong clocks, so both histories count. The node reads the same in both, then and later. B is the test `a_jump_of_the_two_other_clocks_during_a_stop_hides_no_record`. The node has three choices:

| Choice | Fails in |
|---|---|
| Serve the record. | A, by 20 s. Nothing is lost. |
| Answer without it, whether or not it is deleted. | B. The reader goes on past an acknowledged record, which was [bug 1](bug-01-wrong-clocks.md). |
| Wait or refuse, until all clocks agree that the record is due. | B. That moment is the record's true end, so nobody can read it again. With clocks that are a day fast, a day's records are lost to their readers. |

So Freshet serves it. It is the same choice as for [a reboot with one clock](bug-01-wrong-clocks.md#one-clock-and-a-reboot): time that is in doubt ages nothing.

**Two fresh seeds of 0.2.0,** 910011596 and 920000837 with three log buckets, are this case. After a rebuild the first node's clock was 16 to 17 minutes slow, and it set the time 122 s and 83 s behind the database's.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
