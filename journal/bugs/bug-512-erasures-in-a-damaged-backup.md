# Bug 512: a restore passed over the erasures in a damaged later backup

**Found by** an independent check of the inventory.

**How it showed.** The latest backup is damaged, and the one before is restored where the original cannot be asked. A stream that was erased between the two came back, with one warning in the log.

**The cause.** `BackupReader::read_latest` went on to the backup before, since the damage may be why that one is restored.

**The fix.** It does so only if the cluster that served last is asked too, which knows all that the damaged backup does. Otherwise the restore fails, and names the backup. That holds for revocations too.

There are two ways on. `--include-erased` gives up all erasures. To delete the damaged backup's entry gives up only those since the backup before, which `--without-original` then truly calls the latest. So no new flag was needed.

**The test** is `a_restore_does_not_pass_over_the_erasures_in_a_damaged_later_backup`.
