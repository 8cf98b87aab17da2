# Bug 647: time travel was stale for good

Found in the review of `d26fb34c`.

**How it showed.** A replay of a subgraph with a memory, and a copy of a checkpoint, raised `StaleWorkerError` at every attempt.

**Cause.** A replay loads with `list`, and a copy writes with `parent_config`. Neither carried the saver's mark.

**Fix.** A subgraph writes under its run's claim, however it has loaded. `parent_config` says what its load has seen, as `config` does.

**Cost.** None.

**Test.** `test_the_saver_agrees_with_langgraphs_own`.
