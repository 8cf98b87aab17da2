# Bug 114: a late join or commit took streams from a busy worker

**How it showed.** Found by a trial, which attacked the fix of [bug 108](bug-108-late-leave.md). A worker's first join was held up, its retry succeeded, and it began a slow change.
Then the first copy arrived, and another worker was given the very stream that it was at work on, within its lease. A late commit from before a restart did the same.
No change is missed. The previous release does it too.

**The cause.** A commit without `busy` says that its worker is between two changes, and the group believed that whenever the commit arrived.

**The fix.** Each commit has a counter, and a member's share changes only at a commit with its generation and a higher counter than any before. Any other counts as `busy`,
and shortens no lease. A worker goes back to work only once that commit or a later one has been answered, so a copy that arrives then is recognized.
The generation tells a worker from an earlier one of its name, whose counter may have been higher: each join gets a new one. A join keeps what share the name has, since it may be a late copy too.

**The tests** are `a_late_commit_takes_no_stream_from_a_busy_worker`, `no_late_copy_changes_a_share_or_keeps_the_group_from_settling`, and "a late copy of a commit takes no stream from a busy worker"
in TypeScript and Python.

**Its cost.** A restarted worker takes one more commit, so up to a second, to give up or take a share that is due to change. A late join still makes the worker repeat its last second.
A group's records have version 131, and a binary commit has version 3. The earlier ones are still read. A new client needs new nodes. A commit without a counter is believed as before,
so that older clients work, and a group's stored commits keep their meaning.

**Attempts to break it.** A trial's four workers came and went for 110 s, with lost commits and 156 late copies. No two worked on one stream at once, and none of 3,210 records was missed.

**After a leave.** The fix's author noticed that a late commit made a worker that had left a member again, so that its share waited for a whole lease. A group now remembers the generation and the counter with which
its last 32 workers left, and ignores their earlier commits. That adds up to 5 KB to a snapshot. The test is `a_late_commit_brings_back_no_worker_that_has_left`.

A late join still makes such a member, and so does a commit from before those 32. The group cannot tell that join from one of a worker that restarts and dies at once. It breaks no promise:
no stream is with two workers, no change is missed, and the share is free after the lease.

**Without their fixes,** a review saw all three Rust tests fail.
