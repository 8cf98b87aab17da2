# Bug 419: one slow key made a backup leave out a batch

**Found by** an independent test of the operator's tools.

**How it showed.** With three log buckets or `--log-single-copy`, a backup of a dead writer's WAL succeeded without its last batch, if that key's reads took 4 s.

**The cause.** The survey gave up on its slowest key after 3 s, and a backup keeps only the batches before the survey's last slot.

**The fix** and its cost are [bug 308's](bug-308-no-answer-taken-for-absence.md).

**The test** is `a_backup_waits_for_a_slow_key_that_has_the_last_batch`. It was not run without the fix. The finder's script gave `harm: 0` in one run.

**An independent trial** of the first fix. The script gives 0.
