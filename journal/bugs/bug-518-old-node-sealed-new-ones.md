# Bug 518: a node of 0.2.0 sealed healthy new ones when runs were slow for all

**Found by** an independent test of the fix of [bug 426](bug-426-node-that-cannot-read-runs.md), which had caused it.

**How it showed.** During a rolling upgrade, reads of runs hung for all three nodes. The old node sealed both new ones, and their warm streams took no appends until the fault ended.

**Cause.** A new node reports silent runs as a stall. That is safe only if its sealer tries the runs too, and 0.2.0 does not.

**Fix.** Such a stall is reported only once the cluster's version is 2. Until then, bug 426 remains.

**Test.** It has none of its own yet.
