# Bug 199: a slow follower of a feed got no position for minutes

**How it showed.** Found by a tester, with no fault. A feed with a backlog of 8,000 changes, 50 ms of work for each and tokens of 8 s failed with `unavailable` after over 200 s, on a healthy node.
And a worker that left in good order after 1,073 changes of a backlog had all of them repeated by its successor.

**The cause.** A node sent a position twice a second of its own time, in which it fills the socket's buffers with thousands of changes. Only a new position counts as a feed's progress, and only a position can be saved.

**The fix.** A position also follows each page that brings the changes since the last one to 32 KiB.

**The test** is "a feed's backlog has a position after each large page", which fails without the fix. The tester's feeds now go on for the 300 s of the case.

**The cost.** A busy feed has up to one more position for every 32 KiB.

## What is left

A position cannot point into a page, which has up to 4 MiB, or a thousand small changes and more. So a successor still repeats all that was done of a page: with the fix, 1,132 of 1,132 changes in one run of the tester's case, and 95 of 1,111 in another.
Nothing is missed. Pages that fit the follower's pace would need a new field in the request, and were not tried. `test_the_successor_of_a_worker_with_a_backlog_repeats_about_a_second_of_its_work` is expected to fail.
