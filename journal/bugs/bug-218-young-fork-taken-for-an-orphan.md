# Bug 218: a backup kept a fork without the records that it inherits

**How it showed.** Found by a trial, with forks that lived for seconds, and backups whose cuts of two nodes were 2.5 s apart. Four of six restored clusters listed forks whose reads got 410. The original had deleted those forks during the backup.

**The cause.** The fix of [bug 20](bug-20-orphaned-forks.md) keeps a fork that is older than a round, has no reference in it, and is still there in the next. But a shard's own logical time does not show that a fork is older than the cut of another node.
So a fork that was created during the first round counted as an orphan. If it was deleted during the second, between its own cut and its source's, it was kept without its inherited records.

**The fix.** Only a fork that is a suspect in two rounds is surely older than the second. If there is one, a third round shows whether it was deleted.

**The test** is `a_fork_that_is_created_in_one_round_and_deleted_in_the_next_is_not_taken_for_an_orphan`, which fails without the fix.

**The cost.** While a cluster has an orphaned fork, each backup makes two more rounds, where it made one.
