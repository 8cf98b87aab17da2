# Bug 821: a wide LangGraph step stalled its client after a failover

**Found by** a tester of the clients.

**How it showed.** A step of 400 tasks took over a minute in 3 of 5 kills, and the readers of the worker's other runs were told `worker_lost`.

**Cause.** Each write was a call of its own. The retries came out of order, waited at the owner, and took all of the client's connections.

**Fix.** A run has at most 16 appends in flight, and writes that wait together share one. The step now ends 0.9 s after the kill.
At first an append's task was made before it had a record, so a tester's loop with eager tasks stored nothing.

**Cost.** A step waits for a second append if over 16 of its tasks end one by one within a commit, or its writes exceed 8 MiB.

**Test.** `test_a_wide_step_takes_few_connections_while_its_writes_wait`.
