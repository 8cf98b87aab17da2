# Bug 641: a resumed graph joined before its branches

Found in the review of `d26fb34c`.

**How it showed.** After a kill, a join ran beside its branches, and answered from the previous turn's results.

**Cause.** LangGraph hands a checkpoint over only when the one before is stored, and shares a join's set of finished branches with the running graph. The saver serialised every channel then.

**Fix.** A channel that has not changed gets its parent's bytes. That was not enough: where one branch is longer, the set has changed in the checkpoint's own step, and changes again before the handover. LangGraph's own savers share that flaw, but are quick enough to hide it. So `joins.py` keeps only the branches that the parent held or that ran in the step.
Returning from `put` before it is durable would only have narrowed the race. Checkpoints that 0.4.0 has stored wrongly stay as they are.

**Still open** for a reducer that changes its value in place, unless `durability="sync"`. LangGraph shows no saver the value before a later step has changed it. `test_a_checkpoint_that_is_stored_late_lacks_what_a_reducer_adds_in_place` is expected to fail.

**Cost.** A run keeps its last checkpoint's bytes in memory. `joins.py` depends on how LangGraph names a join's channel.

**Test.** `test_a_checkpoint_that_is_stored_late_does_not_have_later_branches`, which fails without either half.
