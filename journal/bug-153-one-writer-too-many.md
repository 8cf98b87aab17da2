# Bug 153: a surge can add one writer too many

**Open.**

**How it showed.** Found by the test suite. `writers_follow_a_load_that_triples_and_no_stream_is_away_for_two_seconds` ended with 10 writers, where 9 are allowed.
Nothing was lost, and every limit on time held. It passed at `e85cf577`.

**The cause** has not been traced. The look-ups of [bug 46](bug-46-retry-undid-an-erasure.md) add to the writers' load, and the fixes of bugs 61, 139 and 152 came after that run.

**The test** is unchanged. It is not marked as expected to fail, since it runs on real processes and its result may differ from run to run.
