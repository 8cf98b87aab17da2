# Bug 820: a wide LangGraph step failed after a failover

**Found by** a tester of the clients.

**How it showed.** A step of 100 tasks raised `KeyError` in 8 of 12 kills of its owner.

**Cause.** A stream remembers the numbers of a producer's last 32 appends, so the answer to an older one's retry has none.

**Fix.** The saver does not need them, since each append's condition has fixed its numbers.

**Cost.** None.

**Test.** `test_a_write_is_repeated_after_the_stream_has_forgotten_its_number`.
