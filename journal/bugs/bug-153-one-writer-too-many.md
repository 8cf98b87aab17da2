# Bug 153: producers' look-ups added writers that were not needed

**How it showed.** Found by the test suite. `writers_follow_a_load_that_triples_and_no_stream_is_away_for_two_seconds` ended with 10 writers, where 9 are allowed.
Nothing was lost, and every limit on time held.

**The cause.** Since [bug 46](bug-46-retry-undid-an-erasure.md), a producer opens each idle stream with a look-up or a bare create. The shard's meter counted that as much as an append.
A third of the test's records come from such a producer, so the coordinator saw a load of 8.6 to 8.9 writers, of which the appends were 6. From 8.2, its headroom makes that 10.
A cluster with only such producers got twice its writers, and twice its PUTs.

**The fix.** A call that only finds a stream that exists counts as a quarter. That is from the owner's CPU for each record, in microseconds, at 10,000 records a second
to 100,000 streams through another node, on a busy machine:

| Append | Look-up and append | Look-up alone |
|---|---|---|
| 35, 28, 31 | 34, 35, 37 | 10, 12, 8 |

Writers that fall behind are still added to, whatever the meter says.

**The tests.** `the_call_with_which_a_producer_opens_a_stream_does_not_double_the_writers` had 16 writers without the fix, for appends that need 4. The test above is unchanged. Its load now measures 7.4, and it ends with 8 writers.

**The cost.** None.

**Not done.** Producers could remember what they have looked up. That would save the call for a stream that is used again, but not for the many that are not.
