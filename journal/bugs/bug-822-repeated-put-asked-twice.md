# Bug 822: a repeated PUT stored its question twice

**Found by** a tester of the clients.

**How it showed.** The agent example's thread had its question twice in up to 10 of 40 runs whose PUT was repeated within half a second.

**Cause.** The successor looked at the thread, found the run not begun, and gave its graph the question. The earlier worker's first checkpoints landed between that look and the successor's claim.

**Fix.** A graph within `store_run` names its claim in the run's stream before it writes. A successor ends just that claim before it looks at the thread or its history. [Blocking graphs](bug-870-blocking-graph-names-no-claim.md) are left.

A beat before each write would leave the race, since the takeover can follow the beat. To claim the thread at every look would end other runs, and to end all named claims at the takeover would end every [job](bug-742-job-failed-with-the-run-that-began-it.md).

**Cost.** Within `store_run`, a run waits for one more commit before its first step. A job that the earlier worker has started ends too, if the successor looks at its thread.

**Test.** `test_a_fenced_worker_stores_nothing_after_its_successors_look`.
