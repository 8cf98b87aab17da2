# Bug 161: a restore that an earlier release had left unfinished was misjudged

**How it showed.** Found by a trial on real processes, which killed a `restore --prefix` of `070fa5e`, upgraded, and ran it again.

**The cause.** That release began a copy at the stream's first stored record. This one [leaves out what had expired](bug-19-prefix-restore.md), and so cuts its appends elsewhere. Both used one producer's ID,
so the cluster acknowledged other records as duplicates, and the run took a wrong stream for restored.

**The fix.** A copy that leaves records out has its first number in its producer's ID. The earlier copy then counts as a live stream: it is reported as skipped, and `--overwrite` replaces it.

That release left no note. So nothing tells its unfinished overwrite from a finished one, and the changelog asks to finish restores before the upgrade.

**The test** is `a_copy_that_began_at_another_record_is_not_taken_for_restored`.

**The cost.** Such a stream is restored anew, and not finished.
