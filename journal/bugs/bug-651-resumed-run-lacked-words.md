# Bug 651: a resumed run lacked words

Found in the review of `d26fb34c`.

**How it showed.** After a worker's death, readers got a message that broke off, was never said again, and was followed by `RUN_FINISHED`.

**Cause.** A step's checkpoint could be durable before its events, and the successor went on behind it.

**Fix.** `store_run` leaves a gate in the context of its `events`, and the saver stores no write or checkpoint until the events so far are durable. A task's writes reach the saver before its last events leave LangGraph's queue, so the gate first waits until 32 turns of the event loop have brought no event.

With `stream_mode="updates"` and `durability="sync"`, LangGraph yielded a lone task's update only after the checkpoint was stored. A tester of the agents lost the step's message in 4 of 4 kills, and none is lost now. The saver sets `stream_eager` on the graph that calls it, so the update comes as a `custom` event does.

**Still open** where the events have not reached `store_run` when the saver is called:

- `events` awaits something else before it yields an event, or leaves its graph running in a task after a failure ([bug 742](bug-742-job-failed-with-the-run-that-began-it.md)).
- The graph or a subgraph uses the blocking methods ([bug 741](bug-741-blocking-graph-hung-the-worker.md)).

No gate can decide those. Take an `events` that has got a step's last word from the graph, and awaits a future. In one history it then yields the word, so the step must wait. In another it has dropped the word, and the future is the graph's own next step, so waiting never ends.
Both look the same until then. Nor can a successor go back to the last step whose events are stored, since that is the same question.

**Cost.** A step that has just given events waits for two appends. A graph stays eager once it has run within `store_run`.

**Test.** `test_a_step_is_not_stored_before_its_events` and `test_a_step_is_not_stored_before_its_updates`. `test_a_step_is_not_stored_before_an_event_that_is_held_back` is expected to fail.
