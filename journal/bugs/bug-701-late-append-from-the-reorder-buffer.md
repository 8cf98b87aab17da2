# Bug 701: an append that waited for its predecessor entered a later stream

**Found by:** a tester of the core.

**How it showed.** An append with `Freshet-Create` overtook a lost predecessor. Its stream was deleted, and a producer of the same ID began again. The old append was stored behind the new ones, and the new append with its counter was acknowledged as a duplicate and lost, in 10 of 10 tries.

**Cause.** The reorder buffer kept an append through a deletion, and nothing checked its age after that wait.

**Fix.** [The owner judges](../decisions/late-changes.md), at the moment of its decision, and that page has the cost.

**Test:** `an_append_that_waits_for_its_predecessor_reaches_no_later_stream`.
