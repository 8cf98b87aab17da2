# Bug 95: a backup whose entry was damaged in its length vanished from the list

**How it showed.** Found by a trial. With one bit flipped in the length of the latest backup's entry, or its last byte cut off, `backup verify` said that every
checksum holds, and `restore` used the backup before.

**The cause.** An entry that ends before its length says counted as a torn upload, and so as absent.

**The fix.** A backup deletes an upload of its entry that it finds torn. Any other short entry is damage, which `list`, `verify`, `prune` and `restore` report.

**The test** is `a_backup_whose_entry_seems_to_end_early_is_not_passed_over_for_the_one_before`, which fails without the fix.

**The cost.** If a store tears that upload and the backup is killed just then, an operator has to delete the entry. Backups go on meanwhile.

**Attempts to break it.** A trial found that sound backups of `070fa5e` were now reported as damaged: that release left a torn upload where it was, and wrote the whole entry a
millisecond earlier. So a short entry with a whole one just before it counts as a torn upload, and a prune deletes it. The test is
`torn_uploads_that_an_earlier_release_left_beside_an_entry_are_not_damage`, which fails without the fix. The trial's script finds no harm.
The trial also saw a flipped length and a cut byte reported, and 16 backups with a quarter of their PUTs torn leave no bad entry.

**A later attempt by a trial.** `070fa5e` took 40 backups with 40% of their PUTs torn. The new `list`, `verify` and `restore` were right in 10 of 10 checks.
