# Bug 640: a stopped run removed the next turn

Found in the review of `d26fb34c`.

**How it showed.** A user stopped a run and asked again at once. The second turn succeeded, and then vanished from the state.

**Cause.** LangGraph goes on storing a cancelled run's queued checkpoints. Runs of one saver did not fence each other, and the last checkpoint stored is the latest.

**Fix.** Each run claims its thread, whichever saver it has. See [the redesign](../decisions/the-newest-run-claims-its-thread.md).

**Cost.** A run waits for one more commit before its first step.

**Test.** `test_the_queued_checkpoints_of_a_stopped_run_do_not_replace_the_next_turn`.
