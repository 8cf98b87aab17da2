# Bug 743: a worker of 0.4.0 wrote a subgraph's memory

Found by a tester of the agents, before the release.

**How it showed.** A stale run of 0.4.0 called a subgraph with `checkpointer=True` after a newer worker's turn. The next turn remembered it.

**Cause.** 0.4.0 gives each subgraph a stream, which the thread's claim does not fence. The new saver read those to their present ends.

**Fix.** The first new write to such a thread records where each of those streams ends, and loads stop there.

**Cost.** Once for each thread of 0.4.0, a listing, a look at each subgraph's stream, and one record. Later loads read that record instead of listing.

**Test.** `test_what_a_stale_worker_of_0_4_0_adds_to_a_subgraph_does_not_count`.
