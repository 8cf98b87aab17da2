# Bug 119: a worker that had once outlasted its lease could not leave

**How it showed.** Found by a trial, as a regression of [the fix of bug 108](bug-108-late-leave.md). Half of the streams were with nobody for 15 s after a clean stop.

**Cause.** The worker's next renewal made it a member again, as if it had just joined. Its `leave` still had the old generation, and was taken for a late copy.

**Fix.** A member may leave with the generation that its latest commits have named, or any later one.

**Test.** `a_worker_leaves_though_it_has_once_outlasted_its_lease`.

**Cost.** None.

**Attempts to break it.** In a trial's rerun, the other worker had every stream 0.7 s after the leave, in place of 15 s.
