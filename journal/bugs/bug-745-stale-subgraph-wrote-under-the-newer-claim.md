# Bug 745: a stale run's subgraph wrote under the newer claim

Found by a tester of the agents, before the release.

**How it showed.** With a UUID as the thread's ID, and one `RunControl` for all of a process's runs, the newer run remembered what the stale one had said.

**Cause.** A subgraph found its run by that `RunControl`.

**Fix.** It follows its task to the outermost graph's loop, and finds its run by that graph's runtime, which each call has for itself.

**Cost.** The saver depends on how LangGraph's `__pregel_call` leads to a loop.

**Test.** `test_a_late_subgraph_does_not_join_a_newer_run_with_the_same_control`.
