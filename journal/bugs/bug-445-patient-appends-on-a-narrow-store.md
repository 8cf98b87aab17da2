# Bug 445: patient appends are refused on a store that is too narrow for two copies

**Open.** **Found by** the review of `72a49042`, in its trial of the fix of [bug 307](bug-307-batches-with-one-copy.md), whose cost it is.

Patient appends still wait, but no call outlasts 10 s. `appends_beyond_the_stores_bandwidth_wait_if_their_clients_do` sent 2.4 MB in 4 s to a store of 0.48 MB/s, where two copies alone take 10 s.

| Tried on that store | Refused at their deadline, of 2,000, in three runs |
|---|---|
| As built | 328 to 369 |
| No spare copies at all | 76 to 124 |
| No checkpoints | 0 to 57 |
| Neither | 0 |

To stop checkpoints on a narrow store would lengthen its failovers, and the first spare copies leave before any node can know that the store is narrow. That test's store now has 0.8 of what the log needs, as it had before.

**The test** keeps the old store, and is expected to fail: `patient_appends_wait_though_the_store_is_too_narrow_for_even_one_of_their_two_copies`.
