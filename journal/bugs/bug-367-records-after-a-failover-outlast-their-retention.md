# Bug 367: records from just after a failover outlast their retention

**Found by** the review of `72a49042`. Under a retention of 4 s, a record that was appended just after a failover was served for 14.

**The cause.** A replayed record counts from 10 s after the replay, since its acknowledgement may still be on its way. A stream is trimmed only from its start, so the next records wait behind it.

**The fix.** When a later write becomes durable, the replayed records count from then too, unless one of them is another producer's.
A producer sends its retries before its new appends, and an append without a producer is never retried. Every record still gets its whole retention after it became durable.
The earlier records have an entry of their own, so that a second failover does not renew them with the write.
It costs two small entries for each stream after a failover, and a look at the cohorts for each write to a stream with a retention.

**What is left** is a record that follows another producer's replayed one. No rule can be on time there. Let A be the replayed record, B the later one, and the retention 4 s.

| At 5 s after B | The promise demands |
|---|---|
| A's producer has its answer, and never comes back | B is gone. |
| A's producer lost its answer, and its retry is answered at 6 s | A read then returns A, and so B too, since numbers have no gaps. |

The new owner has seen the same in both cases. A record that has been shown as trimmed cannot come back, and a retry that is refused is repeated for ever. So B is late, which destroys nothing.

**The tests** are `a_record_from_just_after_a_failover_does_not_outlast_its_retention`, and `a_record_behind_another_producers_replayed_one_does_not_outlast_its_retention`, which is expected to fail.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
