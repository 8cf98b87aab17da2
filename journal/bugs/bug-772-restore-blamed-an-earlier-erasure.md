# Bug 772: `restore --as` blamed an erasure from before its backup

**Found by** a tester of the tools. If the new prefix had been erased up to 10 s before the backup, the restore left every stream out.

**The cause.** An erasure from the backup's own time covers the streams that were last changed before it, since it may have been under way. That rule was applied to the new names too, with the original's time of change.

**The fix.** Only an erasure that the backup lacks covers a new name. It costs nothing.

**The test** is `an_erasure_of_the_new_prefix_just_before_the_backup_keeps_no_stream_out`, which was expected to fail.
