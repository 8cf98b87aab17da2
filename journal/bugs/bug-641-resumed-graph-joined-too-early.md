# Bug 641: a resumed graph joined before its branches

Found in the review of `d26fb34c`.

**How it showed.** After a kill, a join ran beside its branches, and answered from the previous turn's results.

**Cause.** LangGraph hands a checkpoint over only when the one before is stored, and shares a join's set of finished branches with the running graph. The saver serialised every channel then.

**Fix.** A checkpoint that is not yet stored is serialised when LangGraph asks for the next version, which is just before a step changes any channel. A channel that has not changed gets its parent's bytes.
Returning from `put` before it is durable would only have narrowed the race. Checkpoints that 0.4.0 has stored wrongly stay as they are.

**A first fix** worked out from the nodes' versions which of a join's branches had finished. It did nothing for a reducer that changes its value in place, and has been deleted. The wrong guess was that LangGraph calls no saver between two steps.

**Cost.** A run keeps the bytes of its last checkpoint in memory, and those of each that waits for earlier ones. `queued.py` finds LangGraph's loop on the stack. With a release whose loop differs, the saver would be as right as LangGraph's own, and the tests would fail.

**Test.** `test_a_checkpoint_that_is_stored_late_does_not_have_later_branches`, and two tests whose names end in `adds_in_place`.

With `durability="exit"`, LangGraph applies an interrupted step's writes after it has queued the last checkpoint. `InMemorySaver` then stores a join that has a branch too many, and so did the first fix. One of 60 random graphs showed that, as a difference between the two savers.
