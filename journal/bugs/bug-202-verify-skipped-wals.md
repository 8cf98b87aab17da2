# Bug 202: `verify` called a bucket clean whose WAL had lost records

**How it showed.** A trial killed the nodes, and deleted or damaged an object of a WAL. `freshet verify` said that the bucket was clean, and the next node stopped the shards.
And `backup verify` passed over damage in the two objects that say which cluster the backups are of.

**The cause.** `verify` read only runs, and the WALs that had been recovered already.

**The fix.** It reads the WAL of each owner whose shards are not stopped, as a backup does. `backup verify` reads those two objects.

**The tests** are `verify_reports_a_loss_in_a_log_that_nobody_has_recovered_yet` and `a_check_of_a_backup_finds_damage_in_what_names_its_cluster`.

**The cost.** `verify` reads what no checkpoint holds yet, one WAL at a time, and makes one more query.

## A WAL without receipts

At first `verify` found a WAL's end only by its receipts and progress reports. A node of `070fa5e` wrote no receipts. A trial saw `verify` pass the lost end of such a WAL in 3 of 60 cases, and the next node then stopped the shards, as it should.
Now it also goes by the owner's last heartbeat, as a recovery does. The test is `verify_reports_the_lost_end_of_a_log_without_receipts`.
