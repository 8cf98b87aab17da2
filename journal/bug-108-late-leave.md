# Bug 108: a late `leave` evicted a restarted worker

**How it showed.** Found by a tester, by reading. A worker's `leave` that arrived late removed whoever had the worker's name by then. The others
could then take the restarted worker's streams while it was at work on them, though its lease had not run out. No change was missed.

**The cause.** The generation fenced a commit's position, but not its leaving.

**The fix.** A `leave` with an old generation changes nothing. One without a generation is still unconditional.

**The test** is `a_late_leave_evicts_no_worker_that_has_taken_the_name_since`.

**Its cost.** A worker that leaves without having heard of its latest generation keeps its share until its lease runs out.
