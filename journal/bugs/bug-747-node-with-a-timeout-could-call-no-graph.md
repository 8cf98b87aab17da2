# Bug 747: a LangGraph node with a timeout could call no graph

**Fixed.** **Found by** a tester of [bug 745's fix](bug-745-stale-subgraph-wrote-under-the-newer-claim.md), which had caused it. No release has it.

A subgraph finds its run through the task's `__pregel_call`, if its thread's ID is no `str`. LangGraph wraps that call in a plain function for a task with a `timeout`, so the saver raised `AttributeError`.
The saver now takes the call out of that function's closure. That is one more of LangGraph's private names, which the test pins.

**The test** is `test_a_node_with_a_timeout_calls_a_subgraph_in_a_thread_whose_id_is_no_text`.
