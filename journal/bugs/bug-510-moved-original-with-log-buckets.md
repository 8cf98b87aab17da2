# Bug 510: a restore could not read a moved original that has log buckets

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --original` with the moved bucket said that the log buckets had been emptied. The only way on was `--without-original`, which undoes erasures.

**The cause.** A cluster's folder in the log buckets follows from its bucket's name, and the restore took the old name from the backups.

**The fix.** It takes the name from the bucket's latest marker, which costs nothing.

**The test** is `a_restore_finds_the_erasures_in_the_log_buckets_of_a_moved_original`.
