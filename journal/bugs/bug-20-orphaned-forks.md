# Bug 20: backups left out the forks whose references a salvage had lost

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** After `cluster accept-loss` of a source's shard, every backup lacked its forks, with their own sound records.

**The cause.** A missing reference was taken for proof that the fork was newer than the cut of its source.

**The fix.** A fork without a reference that is older than the round, by the logical time of its own shard, is either orphaned or was deleted during
the round. The backup makes one more round, and keeps those that are still there. Since [bug 218](bug-218-young-fork-taken-for-an-orphan.md) it makes two.

**The test** is `a_backup_has_the_forks_whose_references_a_salvage_has_lost`.

**The cost.** While a cluster has such a fork, each backup makes one more round. A salvage that ends during a backup's last round can still cost that
one backup its forks.

**Attempts to break it.** The code was read, and the original script finds no harm.

**Since references are [repaired](bug-107-erasure-misses-an-orphan.md),** that test passes without the extra round. `a_backup_from_before_the_repair_has_the_fork` takes its backup sooner, and fails without it.
