# Bug 431: the check of order made a whole restore undo erasures

**How it showed.** An independent test of the fixes found it, in the checks for [bug 295](bug-295-joined-runs.md). A restore of an earlier backup served streams that a later backup knew to be erased, and exited with 0.

**The cause.** The later backup's erasure log lay in joined runs. Look-ups now refuse those, and the restore passed over that backup as damaged.

**The fix.** The restore fails, and says to add `--include-erased` and repeat the erasures. It says the same if another shard's order keeps it from finding the erased streams.

**The cost.** Release 0.2.0 applied those erasures by itself, as far as its look-ups found their rows. Applying them after the repair would spare the operator that step, and has not been tried.

**The test** is `a_restore_does_not_pass_over_the_erasures_in_a_later_backup_with_joined_runs`. The finder's script meets the refusal.

**A later independent check.** The finder's script: the restore is refused, with its advice.

**A later independent check.** The finder's case was repeated. The restore refused, and named `--include-erased`, where 0.2.0 applied the erasures by itself.
