# Bug 347: a salvage during a backup dropped old forks from it

**How it showed.** The review of `72a49042` found it. A salvage ended between two rounds of a backup. The backup left out the forks whose references that had lost, and it verified.

**The cause.** Only the suspects of the first round could [become orphans](bug-218-young-fork-taken-for-an-orphan.md). A later round's new suspects counted as young.

**The fix.** A fork that an earlier round has seen is old. Rounds go on until none of the old forks is a new suspect. Forks that are first seen after the fourth round stay young, so that the rounds end.

**The cost.** One more round whenever an old fork is deleted between the cuts of a later round.

**What is left.** A fork that is both created and orphaned after the last round but one is still left out.

**The test** is `a_backup_has_a_fork_that_is_orphaned_between_its_rounds`. The review's script finds no harm.

**An independent trial** of the first fix. One run of the script found no harm. It often misses its bug, so that shows little.
