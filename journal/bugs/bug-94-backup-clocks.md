# Bug 94: the clock of the machine that took a backup decided what was restored and pruned

**How it showed.** Found by a trial, and the second half also in a review of the fix of bug 16. One backup was taken with a clock two days ahead.
`restore --prefix --overwrite` then replaced a stream of young records with an empty one, and left out another as expired. Once the clock was mended, a prune
deleted each new backup, and a restore took the stale one for the latest.

**The cause.** The backup's time was compared with deadlines in the cluster's time, and with the times of other backups.

**The fix.** TTLs and retention are applied as of the backup's time, or of the time at which its store says that it was listed, whichever is earlier.
Fixed expiries are judged by the cluster's clock, which the restore's note shows. A backup fails if one that was listed before it began is dated after it,
and names the object to delete.

The cluster's own timestamps would not do: an idle cluster leaves none, and streams expire in it all the same. Dating a backup after the last one would
claim changes that it does not have.

**The tests** are `nothing_expires_because_the_machine_that_took_the_backup_had_a_fast_clock` and
`no_backup_succeeds_that_a_prune_would_take_for_older_than_the_one_before`. Each fails without its fix.

**The cost.** One more request for a restore, and a listing for a backup.

## The store's clock

That left two days without a backup after one from the future. And a trial found that `prune --keep-within 30d`, with a clock 40 days ahead, deleted backups that were seconds old.

So a prune counts ages by its machine's clock or by the time of its own note, whichever is earlier, for one more request. `a_prune_with_a_fast_clock_keeps_young_backups` fails without that.

**What failed.** A backup whose machine was over a minute ahead of its store was dated by the store's clock. A trial then set only the store's clock back by five minutes.
`restore --at` took a backup from after the time that was asked for, and exited with 0. Two clocks cannot say which is wrong, and that fault is silent where the old one is loud,
so the change was undone: `a_store_whose_clock_is_slow_backdates_no_backup`.

## Backups from the future

It takes two clocks to overrule a third. So a backup now records what its store's clock showed, for one more request and version 4 of its entry. If a later backup finds it dated in the future, and that time of the store's
is in the past too, it lists the earlier one again under that time. Otherwise it fails as before. The tests are `a_backup_with_a_fast_clock_stops_no_later_one_if_its_store_has_a_clock`,
`backups_from_the_future_get_their_true_times_and_stay_whole` and `a_machine_with_a_slow_clock_dates_no_earlier_backup_anew`.
A review saw the first two fail if nothing is dated anew, the third if the store's time is not checked, and the next one without its fix.

A restore also takes no backup for later than the cluster's present time: `a_fast_clock_expires_nothing_in_a_backup_whose_store_has_no_clock`.

## Backups in a directory

A directory has no clock. A review pointed out that a cluster in S3 still gives the backup a second one, in the `Date` of each answer. A backup now records that if its own store has no clock, and a restore
goes by the earlier of the two. A prune does not know the cluster, so in a directory it counts ages only up to the latest backup, by the earlier of that one's two times.

The tests are `a_fast_clock_expires_nothing_in_a_backup_in_a_directory_that_is_restored_later`, `a_prune_of_a_directory_with_a_fast_clock_deletes_only_old_backups` and `a_stores_clock_is_read_from_the_date_of_an_answer`.
A backup from the future can now be dated anew there too, so `no_backup_succeeds_that_a_prune_would_take_for_older_than_the_one_before` was given a cluster without a clock.
It costs a HEAD in each round of a backup. And once backups to a directory stop, `--keep-within` deletes no more of them.

## The cluster in a directory too

Then there is one clock, and a backup whose clock is a day fast looks like one that is taken a day later. To keep the records and the backups is safe in both cases. So only time that something else has witnessed counts:

| The backup's machine | Its second time |
|---|---|
| Has had a node since it booted | The cluster's time by the uptime, from that node's note in `clock/boots/` |
| Has not | The time of the newest table that the cluster itself has written |

A running node follows the jump with a step, so a prune also leaves out what steps have skipped between two backups. No format changes.

`a_fast_clock_expires_nothing_in_a_backup_if_the_cluster_is_in_a_directory_too` was expected to fail, and passes. The other tests are `a_prune_goes_by_the_uptime_whether_or_not_a_node_has_followed_the_clocks_jump` and `a_restore_leaves_out_just_what_had_expired_by_the_uptime`.

**The cost** is two reads in each round of such a backup. `--keep-within` does not count [a reboot's downtime](bug-01-wrong-clocks.md#one-clock-and-a-reboot). Without the uptime, a restore brings back what expired unseen after the cluster's last table.

If a node has followed the wrong clock, or there was no uptime, nothing gives a backup from the future its true time. The next backup then still refuses, and names the entry to delete. That loses nothing.
