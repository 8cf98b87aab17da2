# Bug 742: a job failed with the run that began it

Found by a tester of the agents, before the release.

**How it showed.** `events` started a graph as a task, on a thread of its own. When the run was taken over, that graph got `StaleWorkerError`.

**Cause.** The task inherited the gate of `store_run` with its context, and a failed gate refused every write.

**Fix.** A failed gate refuses only a graph whose task has been cancelled or has ended, as `store_run` does to its own. Tying only the task that iterates `events` would have left out `astream_events`, which runs its graph in another.

**Cost.** A graph that `events` runs in a task and never cancels counts as a job, and stores steps until a successor claims its thread.

**Test.** `test_a_job_that_a_run_has_started_outlasts_a_takeover`, and `test_a_step_is_not_stored_before_its_events_by_a_graph_in_another_task` for the other side.
