# Bug 108: a late `leave` evicted a restarted worker

**How it showed.** Found by a review. A worker's `leave` that arrived late removed whoever had the worker's name by then. The others
could then take the restarted worker's streams while it was at work on them, though its lease had not run out. No change was missed.

**The cause.** The generation fenced a commit's position, but not its leaving.

**The fix.** A group remembers the generation at which each member joined, and a `leave` with a generation from before that changes nothing. One without a generation is still unconditional.

**What failed.** The first fix ignored a `leave` with any but the current generation. That was a regression in plain use, found by a trial: a clean stop aborts the commit in flight, which
raises the generation during a rebalance. So 16 to 22 of 160 workers that stopped cleanly stayed members, and kept their streams for a whole lease.

**The tests** are `a_late_leave_evicts_no_worker_that_has_taken_the_name_since`, and `a_worker_leaves_though_it_has_not_heard_of_its_latest_generation`, which failed with the first fix.
The trial's script now leaves 0 of 160 workers behind, in TypeScript and in Python.

**Its cost.** A group's records have version 130. Version 129 is still read, and a member from such a snapshot counts as having joined at generation 0.

**Attempts to break it.** With the first fix, a trial's late `leave` evicted nobody after a rejoin, a restart or the group's deletion. Unit tests hold the second fix to the same three.
The trial then found the regression above, and [bug 114](bug-114-late-commits.md), and judged the tests that the first fix changed as strict as before.
