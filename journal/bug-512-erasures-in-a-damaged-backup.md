# Bug 512: a restore passes over the erasures in a damaged later backup

**Found by** an independent check of the inventory.

**How it shows.** The latest backup is damaged, and the one before is restored where the original cannot be asked. A stream that was erased between the two comes back, with one warning in the log.

**The cause.** `BackupReader::read_latest` goes on to the backup before, since the damage may be why that one is restored.

**It is open, and no fix has been tried.** The restore should fail unless the original has answered, and name `--include-erased`. Revocations are read in the same way, and need a way on too.

**The test** `a_restore_does_not_pass_over_the_erasures_in_a_damaged_later_backup` is expected to fail.
