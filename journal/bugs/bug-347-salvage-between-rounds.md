# Bug 347: a salvage during a backup dropped old forks from it

**How it showed.** The review of `72a49042` found it. A salvage ended between two rounds of a backup. The backup left out the forks whose references that had lost, and it verified.

**The cause.** Only the suspects of the first round could [become orphans](bug-218-young-fork-taken-for-an-orphan.md). A later round's new suspects counted as young.

**The fix.** A fork that an earlier round has seen is old. Rounds go on until none of the old forks is a new suspect. Forks that are first seen after the fourth round stay young, so that the rounds end.

**The cost.** One more round whenever an old fork is deleted between the cuts of a later round.

**What was left.** A fork that was both created and orphaned after the last round but one was still left out. Such a fork needs a loss between two rounds, and a shard's root shows that:
a salvage raises `forgotten` to the end of the newest run, and a lost WAL's end is followed by a new epoch. After a round with either sign, every suspect counts, and the four rounds begin again.

A new suspect alone cannot be the reason to go on, since clients that keep deleting forks make one in every round. Nor can any rise of `forgotten`, which ordinary compactions cause. So the rise must reach the last round's newest run.
A move in every round, together with a new suspect in every round, prolongs a backup for as long as both last. The test is `a_backup_has_a_fork_that_is_both_created_and_orphaned_between_its_rounds`.

**The test** is `a_backup_has_a_fork_that_is_orphaned_between_its_rounds`. The review's script finds no harm.

**An independent trial** of the first fix. One run of the script found no harm. It often misses its bug, so that shows little.
