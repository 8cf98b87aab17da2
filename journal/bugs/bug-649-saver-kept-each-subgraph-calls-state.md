# Bug 649: the saver kept each subgraph call's state

Found in the review of `d26fb34c`.

**How it showed.** A worker grew by the graph's whole state with each call of a subgraph.

**Cause.** The saver's table kept finished tasks, whose contexts held the parent's channels.

**Fix.** The saver keeps nothing of a run, and a log drops its last task once that has succeeded.

**Cost.** None.

**Test.** `test_a_saver_keeps_nothing_of_a_run`.
