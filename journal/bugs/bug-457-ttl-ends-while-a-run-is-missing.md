# Bug 457: TTLs ended while a run was missing

**Found by** an independent test of the core.

**How it showed.** Once a missing run had been put back, its streams were deleted, though their clients had never stopped trying.

**The cause, the fix and the tests** are those of [bug 456](bug-456-ttl-ends-while-a-run-is-damaged.md).

**A later independent check.** Its script passes: all 20 streams are kept after 50 s without their runs.
