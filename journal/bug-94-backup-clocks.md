# Bug 94: the clock of the machine that took a backup decided what was restored and pruned

**How it showed.** Found by a tester, and the second half also in a review of the fix of bug 16. One backup was taken with a clock two days ahead.
`restore --prefix --overwrite` then replaced a stream of young records with an empty one, and left out another as expired. Once the clock was mended, a prune
deleted each new backup, and a restore took the stale one for the latest.

**The cause.** The backup's time was compared with deadlines in the cluster's time, and with the times of other backups.

**The fix.** TTLs and retention are applied as of the backup's time, or of the time at which its store says that it was listed, whichever is earlier.
Fixed expiries are judged by the cluster's clock, which the restore's note shows. A backup fails if one that was listed before it began is dated after it,
and names the object to delete.

The cluster's own timestamps would not do: an idle cluster leaves none, and streams expire in it all the same. Dating a backup after the last one would
claim changes that it does not have.

**The tests** are `nothing_expires_because_the_machine_that_took_the_backup_had_a_fast_clock` and
`no_backup_succeeds_that_a_prune_would_take_for_older_than_the_one_before`. Each fails without its fix. The tester's script still finds the stale backup to be the latest, but only
because the next one now fails.

**The cost.** One more request for a restore, and a listing for a backup. After a backup from the future, none succeeds until an operator has deleted its
entry. A directory has no clock of its own, so a backup into one still relies on its machine's for what counts as expired.
