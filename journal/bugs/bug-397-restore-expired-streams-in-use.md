# Bug 397: a whole restore expired the streams that had been in use

**How it showed.** An independent test of the operator's tools found it. Streams were read until their cluster was lost. The restored cluster deleted all whose TTL was shorter than the backup's age.

**The cause.** The uses since the backup are lost, yet that time counted as idle.

**The fix.** The row with which a restore ends the era counts as a use, unless the TTL had ended [by the backup's time](bug-428-move-revived-expired-streams.md). It says so as a reader's departure would, so that a wrong clock moves no record's timestamp.

**The cost.** A restore can lengthen a TTL by its whole length.

**The test** is `a_ttl_counts_from_the_restore_however_old_the_backup_is`. The finder's script finds no harm.

**An independent trial** of the first fix. The script finds no harm. But a move or a whole restore now brings back streams whose TTL had long run out, 50 of 50, which 0.2.0 does not (428).
