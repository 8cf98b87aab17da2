# Bug 348: a killed `restore --overwrite` left forks empty

**How it showed.** The review of `72a49042` found it. The forks answered 200 without records. Their next appends got the number 0, and the second run then failed.

**The cause.** [A fork's first append has no records](bug-270-killed-restore-and-an-erasure.md), and nothing kept other clients from a stream that a restore had only begun. Any stream of several appends had that window.

**The fix.** The head already knows its original's end, and how far the restore's producer has got. Until the two meet, other appends get 503, and so do reads while there is no record. No format changes.

**The cost.** An append looks whether the head has originals. A stream whose restore is abandoned takes no appends until it is deleted, and the 503 does not say why.

**What is left.** Between a skip of lost numbers and the restore's next append, other appends are still taken. The head cannot tell that skip from one after a loss, which no restore could follow.

**The test** is `a_fork_that_a_killed_overwrite_has_left_empty_is_unavailable_until_the_next_run`. The review's script demands that those appends succeed. A copy that lets them be refused finds no harm.

**An independent trial** of the first fix. The script stops at the new refusal. After a killed overwrite by 0.2.0's command, reads and appends got 503, and the new command finished it. The empty copy can still be forked, and is served after a move (430).
