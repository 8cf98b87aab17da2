# Bugs 179 and 180: cheap calls that stalled other tenants

Found by a tester. A call is charged to its tenant by its size, and is decided under a lock that other streams share. Two kinds did work in proportion to their stream.

| Bug | How it showed | The cause | The fix |
|---|---|---|---|
| 179 | One batch of 10,000 out-of-order appends from as many producers kept another tenant waiting for 9.6 s. Two got the owner sealed. | After every call, the reorder buffer looked at the first append of each waiting producer. | It looks only at the producer of that call. When the stream is closed, created or deleted, it releases all appends at once. |
| 180 | Batches of conditional deletions of a stream with 2,000 forks kept another tenant waiting for 8.6 s. | Each refused deletion offered a check of every reference to the queue, which held them already. | It stops at the first check that is queued. |

**The tests** are in [`costly_calls.rs`](../crates/node/tests/cluster/costly_calls.rs). Without the fixes, 10,000 calls took 12 s and 8 s of CPU, against 0.1 s for a plain stream.

**The cost.** If a check of one of its references is queued for another reason, a deletion that stale references prevent may take one more attempt.

**An attempt to break the fixes.** A tester got the same stall from 2,500 deletions and creations of a stream on which 4,000 appends waited, since each had them all decided again.
An append now enters the buffer three times at most, and is then refused for its gap. The test is `an_append_waits_for_its_predecessor_through_few_creations_and_deletions_of_its_stream`.

The tests of CPU time allow 15 times that of a plain stream, and half a second. With the fix the worse of them takes 5 times as much, which was too near their first limit, and without it 135 times.
