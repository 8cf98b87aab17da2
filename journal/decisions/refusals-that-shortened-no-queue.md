# Refusals that shortened no queue

**Status:** in use.

**How it showed.** `a_store_that_serves_few_requests_gets_fewer_batches_and_every_append` failed 5 of its seeds 1 to 40, with a p99 of 5.1 to 5.5 s where 5 s is allowed.
Its store serves 100 requests a second, one at a time, whatever their size.

**The cause.** Every request of seed 11 was traced. The store's queue never exceeded 1.3 s, so the appends spent most of their time in their relay, refused by their owner.

A WAL that lags accepts as many bytes as it makes durable in 0.75 s, plus its pause between batches. That assumes that fewer bytes make a batch quicker. Here a batch of any size took
up to 1.3 s, so each limit let less through than the last. For four seconds a writer took less than half of the 200 KB a second that it was offered, and it needed the rest of the test to catch up.

**The options.** Each ran on seeds 1 to 20. The figures are seconds of simulated time.

| | Median seed's p50 | Median seed's p99 | Worst seed's p99 |
|---|---|---|---|
| Before | 2.1 | 3.9 | 5.2 |
| Keys are rationed with half the margin, so pauses are shorter | 3.0 | 4.7 | 5.6 |
| The pause counts twice in the limit | 1.3 | 3.3 | 3.9 |
| **The limit also counts a third of the time by which the oldest new key is late** | 1.3 | 3.2 | 3.7 |
| The same, with half the margin | 1.3 | 3.1 | 3.6 |
| The limit counts all of that time | 1.2 | 3.0 | 3.3 |

**The choice.** A key takes three round trips of tiny requests. So a third of its lateness measures the delay that no refusal can shorten, and it counts up to a second.
The last row is a little quicker here, but would let a longer queue form on a store that is short of bandwidth.

**The cost elsewhere.** None showed. These are the p99 of the median run and of the worst one.

| Test | Seeds | Before | After |
|---|---|---|---|
| `a_store_that_stalls_again_and_again…` | 18 | 2.3, 2.5 | 2.3, 2.5 |
| `a_failover_takes_under_ten_seconds_on_a_store_that_serves_few_requests` | 18 | 6.0, 6.8 | 5.6, 6.4 |
| `appends_beyond_the_stores_bandwidth_are_refused…` | 6 | 1.4, 1.5 | 1.4, 1.6 |

**The limits.** A writer makes keys only in a ring's first lap, so later laps have no such measure and behave as before. On a narrow link that serves bytes in order, tiny requests
wait behind large ones, and accepted appends could wait up to a second longer. The tests' store shares its bandwidth equally, so that was not measured.
