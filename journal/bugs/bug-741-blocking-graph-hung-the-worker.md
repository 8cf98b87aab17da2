# Bug 741: a blocking graph hung its worker

Found by a tester of the agents, before the release.

**How it showed.** Within `store_run`, `helper.batch()` in an asynchronous node stopped the event loop for good. So did `graph.stream()` whose node called another graph.

**Cause.** The fix of bug 651 made each write wait for the loop of `store_run`, unless the saver had seen a blocking call on that loop's own thread. These calls came from other threads, for which the loop was waiting.

**Fix.** Only a write that is awaited on that loop waits for its events, and it holds no lock meanwhile. The detection of blocking calls is gone.

**Cost.** A subgraph that a plain node calls no longer waits for its events, which is part of what remains of [bug 651](bug-651-resumed-run-lacked-words.md).

**Test.** `test_a_blocking_call_on_another_thread_does_not_wait_for_the_loop`.
