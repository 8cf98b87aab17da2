# Bugs 179 and 180: cheap calls that stalled other tenants

Found by a trial. A call is charged to its tenant by its size, and is decided under a lock that other streams share. Two kinds did work in proportion to their stream.

| Bug | How it showed | The cause | The fix |
|---|---|---|---|
| 179 | One batch of 10,000 out-of-order appends from as many producers kept another tenant waiting for 9.6 s. Two got the owner sealed. | After every call, the reorder buffer looked at the first append of each waiting producer. | It looks only at the producer of that call. When the stream is closed, created or deleted, it releases all appends at once. |
| 180 | Batches of conditional deletions of a stream with 2,000 forks kept another tenant waiting for 8.6 s. | Each refused deletion offered a check of every reference to the queue, which held them already. | It stops at the first check that is queued. |

**The tests** are in [`costly_calls.rs`](../../crates/node/tests/streams/costly_calls.rs). Without the fixes, 10,000 calls took 12 s and 8 s of CPU, against 0.1 s for a plain stream.

**The cost.** If a check of one of its references is queued for another reason, a deletion that stale references prevent may take one more attempt.

**An attempt to break the fixes.** A trial got the same stall from 2,500 deletions and creations of a stream on which 4,000 appends waited, since each had them all decided again.
An append now enters the buffer three times at most, and is then refused for its gap. The test is `an_append_waits_for_its_predecessor_through_few_creations_and_deletions_of_its_stream`.

**The same stall in the relay.** A trial then sent batches of 4,000 waiting appends and 6,000 inspections of their stream, and another tenant waited for 3 to 10 s. For each answer,
the relay went through all earlier calls in the stream's queue, and shifted them to close the gap. Now the calls are boxed, and each search of the queue, for an answer, a new call or a deferred one,
looks at 16 calls and then turns to an index. The tests are `a_batchs_call_costs_no_more_while_thousands_of_its_earlier_ones_wait` and `..._of_other_reads_wait_for_the_store`,
which took 16 and 73 times as long as a plain stream without the index. In the trial's script the other tenant now waits 0.5 s. The search for a deferred call has no test of its cost.
Each call now takes one more allocation, and one in a queue with an index a few operations on a B-tree. That cost was not measured.

**A limit was raised wrongly, and is restored.** The tests of CPU time allow 5 times that of a plain stream, and 0.2 s. When one of them came near that, the limit was raised to 15 times and 0.5 s.
But the test was right: the time went into that shifting of calls. An independent check found this. With the first limit back, the test takes about as long as a plain stream.
