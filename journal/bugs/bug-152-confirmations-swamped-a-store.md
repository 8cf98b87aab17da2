# Bug 152: receipts and read-backs swamped a store that takes few requests

**How it showed.** Found by the test suite. `an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite` failed in most runs on a busy machine, with streams away for 13 to 21 s.
Side by side with those, builds from before [the receipts](bug-25-lost-end-of-a-wal.md) took 4 to 7 s. One such build had also failed it, with 10.7 s, at a load average of over 100.

**The cause.** Each batch now takes three more requests, which bypass congestion control, and leaves a second object to delete. Azurite has one thread.

| Cause | Fix |
|---|---|
| The writers kept their pace, since nothing measured those requests. | The controller keeps the least of their last three latencies. Batches are cut at least as far apart as that is late, up to a second. |
| A checkpoint's deletions come at once, and Azurite's access log shows them stalling it for 1 to 3 s. Between stalls the writers made as many objects as it would take. | A large delay fades over 5 s. |
| Each confirmation was sent twice if it took 300 ms, which in a queue all of them do. | A hedge also waits for twice the current latency. |
| A lagging WAL put at most a quarter of a second's appends into a batch. With fewer batches it drained less, which lowered its limit again. | The limit grows by what arrives during the pause. |

**The tests** are `a_store_that_serves_few_requests_gets_fewer_batches_and_every_append`, `a_failover_takes_under_ten_seconds_on_a_store_that_serves_few_requests`
and `batches_stay_few_for_some_seconds_after_their_confirmations_have_queued`. Their store serves one request at a time, on a paused clock. At 100 requests a second,
three quarters of the appends were refused or unanswered with no fix, and nearly half with the first one. Now none is.
The longer hedge has `a_confirmation_is_not_hedged_while_it_is_as_slow_as_the_last_ones`.

The Azurite test is unchanged. These are its longest waits, with development builds on two cores each, at load averages of 40 to 90. The first two rows ran side by side, and so did the last two.

| | Seconds |
|---|---|
| The first fix, which spaced batches by half the time for which the oldest was overdue | 8.1, 6.6, 8.8, 13.4, 9.7 |
| This one, with no memory of a delay | 8.2, 12.7, 35.9, 11.8, 18.3 |
| Half of the delay fades | 9.0, 7.6, 5.2, 9.4 |
| All of it fades (chosen, but for small delays) | 5.4, 3.7, 7.4, 4.9 |

`killing_an_owner_loses_nothing_on_azurite` gained nothing that shows: 2.0, 5.9, 6.7 and 3.9 s, beside 6.6, 4.4, 4.8 and 5.2 with the first fix. With two clusters on four shared cores it failed once,
with 11.0 s, while the other test took 8.3. So both still need cores of their own.

**The cost.** The simulation's peak suite fails 2 of its first 35 seeds, as it did before. Its quiet median rose by up to 23 ms, in 14 seeds that were compared.
On a store like Azurite an append waits up to a second longer for its batch. So it does on any store for up to 5 s after a stall, which may also be the node's own.
The hedge of a lost confirmation waits up to 3 s, if the last three were that slow. A store that has become slower for good counts as late until the baseline has followed it.

**What failed.** The second row above did well on the paused clock, whose deletions are free. A moving average of the latencies was too slow at the onset.

**The limit.** In trials without the memory, a failover took 11 to 13 s on a store of 50 requests a second, and at 30 most appends were refused.
