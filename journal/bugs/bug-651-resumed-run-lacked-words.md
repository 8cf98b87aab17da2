# Bug 651: a resumed run lacked words

Found in the review of `d26fb34c`.

**How it showed.** After a worker's death, readers got a message that broke off, was never said again, and was followed by `RUN_FINISHED`.

**Cause.** A step's checkpoint could be durable before its events, and the successor went on behind it.

**Fix.** `store_run` leaves a gate in the context of its `events`, and the saver stores no write or checkpoint until the events so far are durable. A task's writes reach the saver before its last events leave LangGraph's queue, so the gate first waits until 32 turns of the event loop have brought no event.

**Still open** where the events have not reached `store_run` when the saver is called, since LangGraph shows a saver nothing of its queue:

- With `stream_mode="updates"` and `durability="sync"`, LangGraph yields a lone task's update only after the checkpoint is stored. A tester of the agents lost the step's message in 4 of 4 kills. Waiting for it would never end, and returning before the checkpoint is stored would let the next node run too early.
- `events` awaits something else before it yields an event, or leaves its graph running in a task after a failure ([bug 742](bug-742-job-failed-with-the-run-that-began-it.md)).
- The graph or a subgraph uses the blocking methods ([bug 741](bug-741-blocking-graph-hung-the-worker.md)).

`test_a_step_is_not_stored_before_its_updates` is expected to fail. A whole fix would have the successor go back to the last step whose events are stored, which nothing records yet.

**Cost.** A step that has just given events waits for two appends.

**Test.** `test_a_step_is_not_stored_before_its_events`.
