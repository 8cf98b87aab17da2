# Bug 519: while runs are slow for all nodes, one that is cut from the store is sealed late

**Open.** Nothing is lost. **Found by** an independent test of the fix of [bug 426](bug-426-node-that-cannot-read-runs.md), which has caused it.

**How it showed.** With reads of runs 3 s slower for all, a node's cut from the store kept its streams away for 10.5 and 14.1 s. With 0.2.0 that took 5.0 s.

**Cause.** A sealer's probe now reads a run too, so that folder's latency counts as the whole store's.

**Not yet tried.** Demand that probe only if the suspect's stall is of runs alone. The fix stays meanwhile, since bug 426 took one fault and never ended, and this takes two.

**Test.** None yet.
