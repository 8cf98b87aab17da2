# Bug 496: a restore made a whole stream of an unfinished copy

**Found by** an independent test of the operator's tools.

**How it showed.** A backup ran while a stream was being restored. A later restore from that backup gave 20 of its 600 records, and succeeded.

**Cause.** The restore never asked whether the saved stream was finished.

**Fix.** It fails that stream before it changes anything, and says to use another backup.

**Test.** `a_copy_that_was_unfinished_in_its_backup_is_not_restored_as_a_whole_stream`. The finder's script now gets that failure, which it still counts as harm.
