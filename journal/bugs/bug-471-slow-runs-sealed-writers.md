# Bug 471: slow reads of runs got healthy writers sealed

**Found by** an independent test of the first fix of [bug 426](bug-426-node-that-cannot-read-runs.md), which caused it. Release 0.2.0 does not have it.

**How it showed.** While every node's GETs under `runs/` took from 0 to 4 s, up to three writers were sealed.

**The cause.** One node's probes were late by chance while another's succeeded, which passed for a fault of that node alone.

**The fix** was to undo that change, since this fault is the likelier one. The finder's script then sealed nobody. It has no test of its own.

**A later independent check.** With the fix of 426 undone, neither slow nor partly hung reads of runs sealed a node, and warm appends took at most 0.1 s.
