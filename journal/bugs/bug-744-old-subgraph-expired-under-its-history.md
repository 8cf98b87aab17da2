# Bug 744: a subgraph of 0.4.0 expired under its history

Found by a tester of the agents, before the release.

**How it showed.** A page that polled `get_state_history` kept a waiting thread of 0.4.0 alive, while its subgraph expired. The user's yes then went to an earlier question.

**Cause.** Every use renewed the thread's own stream, but only a load of the root renewed its subgraphs' streams.

**Fix.** Every read renews them, and so does each write of a run.

**Cost.** With `ttl`, a run in a thread of 0.4.0 makes those reads up to once a second. A subgraph's stream can so end about a second before its thread.

**Test.** `test_a_history_and_a_runs_writes_renew_the_streams_of_subgraphs_too`.
