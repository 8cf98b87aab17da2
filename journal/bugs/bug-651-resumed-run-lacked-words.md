# Bug 651: a resumed run lacked words

Found in the review of `d26fb34c`.

**How it showed.** After a worker's death, readers got a message that broke off, was never said again, and was followed by `RUN_FINISHED`.

**Cause.** A step's checkpoint could be durable before its events, and the successor went on behind it.

**Fix.** `store_run` leaves a gate in the context of its `events`, and the saver stores no write or checkpoint until the events so far are durable. A task's writes reach the saver before its last events leave LangGraph's queue, so the gate first waits until 32 turns of the event loop have brought no event.
LangGraph shows a saver nothing of that queue. So an `events` that awaits something else before it yields an event can still be overtaken, and a graph that blocks the event loop passes the gate, or it would wait for ever. The manual says both.

**Cost.** A step that has just given events waits for two appends.

**Test.** `test_a_step_is_not_stored_before_its_events`.
