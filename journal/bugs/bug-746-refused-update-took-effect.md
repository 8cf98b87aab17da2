# Bug 746: a refused update took effect

Found by a tester of the agents, before the release.

**How it showed.** `update_state` as the pending node raised `StaleWorkerError` in a race with `invoke(None)`. In 12 of 100 races, calling it again applied it twice.

**Cause.** An update was two appends. The run took the first, its writes, for the node's output, and only the checkpoint was refused.

**Fix.** The saver keeps an update's writes in its config, and stores them in one append with the checkpoint. It knows them by their task's path.

Together they may exceed an append's 8 MiB, and are then stored apart. So each such write also names its update's checkpoint, and counts only if that follows. To store the checkpoint first would not do, since a `DeltaChannel`'s value is made from the writes.

**Cost.** None: such an update saves an append.

**Test.** `test_an_update_that_is_refused_leaves_nothing_behind` and `test_a_huge_update_that_is_refused_leaves_nothing_behind`.
