# Bug 870: a blocking graph's repeated run can store its question twice

**Open.** It is what is left of [bug 822](bug-822-repeated-put-asked-twice.md).

**Found by** a tester of that fix, in 17 of 40 runs that were repeated within 0.65 s.

**Cause.** A blocking graph does not name its claim, so its checkpoints can follow a successor's look. It cannot wait for the run's event loop, which may be waiting for it: that was [bug 741](bug-741-blocking-graph-hung-the-worker.md).

**No fix was tried.** The saver's own thread would have to append to the run's stream, under a claim that belongs to that loop.

**Test.** `test_a_fenced_workers_blocking_graph_stores_nothing_after_its_successors_look` is expected to fail.
