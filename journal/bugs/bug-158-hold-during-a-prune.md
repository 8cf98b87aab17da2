# Bug 158: a hold that was taken during a prune did not keep its backup

**How it showed.** Found by a trial on real processes. A prune had read the holds, and not yet deleted its backups' entries, when an overwrite took [its hold](bug-140-prune-during-an-overwrite.md). If that run was interrupted, no later one found the backup.

**The cause.** The prune reads the holds again, and so spared the backup's objects. But it had taken the backup off the list, and a restore looked nowhere else.

**The fix.** A hold has the whole of its backup's entry. One that has seen the backup on the list after it was written is confirmed with a second object, and `--at` with that very time finds the backup through it.
An unconfirmed hold does not count for that, since a prune may have missed it. A prune also lists the holds until no new one appears, since one hold can now vouch for the next. The test of that is `a_prune_sees_a_hold_that_takes_over_from_one_that_it_has_listed`.

**The test** is `a_backup_that_is_held_while_a_prune_takes_it_off_the_list_is_found_again`.

**The cost.** One more object for each hold, and two more listings for each prune. `backup list` does not show such a backup.
