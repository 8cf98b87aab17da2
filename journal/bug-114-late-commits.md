# Bug 114: a late join or commit takes streams from a busy worker

**Open.**

**How it showed.** Found by a tester, who attacked the fix of [bug 108](bug-108-late-leave.md). A worker's first join was held up, its retry succeeded, and it began a slow change.
Then the first copy arrived, and another worker was given the very stream that it was at work on, within its lease. A late commit from before a restart did the same.
No change is missed. The previous release does it too.

**The cause.** A commit without `busy` says that its worker is between two changes, and the group believes that whenever the commit arrives.

**Why it is open.** A join, or a commit with an old generation, could be made to keep the member's share. But a late copy can have the current generation too, and
nothing in it tells it from a new commit. That takes a counter in each commit, and so a change to the protocol and to all three clients, which has not been tried.

**The test** is `a_late_commit_takes_no_stream_from_a_busy_worker`, which is expected to fail. Its copy has the current generation.
