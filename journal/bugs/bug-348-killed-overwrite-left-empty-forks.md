# Bug 348: a killed `restore --overwrite` left forks empty

**How it showed.** The review of `72a49042` found it. The forks answered 200 without records. Their next appends got the number 0, and the second run then failed.

**The cause.** [A fork's first append has no records](bug-270-killed-restore-and-an-erasure.md), and nothing kept other clients from a stream that a restore had only begun. Any stream of several appends had that window.

**The fix.** The head already knows its original's end, and how far the restore's producer has got. Until the two meet, other appends get 503, and so do reads while there is no record. No format changes.

**The cost.** An append looks whether the head has originals. A stream whose restore is abandoned takes no appends until it is deleted, and the 503 does not say why.

**The second fix.** Between a skip of lost numbers and the restore's next append, other appends were still taken. So were those before a last append that only closed the stream.
The head now has [the restore's goal](bug-516-retry-after-a-restore-by-prefix.md). A copy is unfinished until it has reached that, or an accepted loss has taken it past the goal's end.
The test is `a_copy_takes_no_append_between_its_skips_and_accepts_the_offset_after_the_last`. The guess remains for copies from before the cluster's version 3.

**The test** is `a_fork_that_a_killed_overwrite_has_left_empty_is_unavailable_until_the_next_run`. The review's script demands that those appends succeed. A copy that lets them be refused finds no harm.

**An independent trial** of the first fix. The script stops at the new refusal. After a killed overwrite by 0.2.0's command, reads and appends got 503, and the new command finished it. The empty copy can still be forked, and is served after a move (430).
