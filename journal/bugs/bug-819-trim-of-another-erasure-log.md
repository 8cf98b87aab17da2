# Bug 819: a restore missed the erasures that another cluster had trimmed from its log

**Found by** reading, as the remainder of [bug 225](bug-225-second-run-undid-an-erasure.md). A cluster erased a user, and trimmed that from its log. A restore from another cluster's backup brought the user back without a word.

**The cause.** A trim stopped a restore only if it went past the end of the backup's log. Numbers mean nothing between two logs that have parted.

**The fix.** A parted log that has been trimmed must begin with a record that the backup has, which shows that they parted later. Otherwise the restore refuses, as for any trim past its backup.

**The cost.** A restore into a cluster with such a log needs `--include-erased`.
A restored cluster's log still passes if it is trimmed at exactly the backup's end, or no further than the backup's own: it has the same seed, and no shared record need be left to compare.
The first fix refused the second case. A tester showed that this stopped every restore into a drill whose original had trimmed twice: `a_copy_that_has_inherited_a_trim_of_the_erasures_takes_streams_from_a_later_backup`.

**The test** is `a_restore_refuses_another_history_of_erasures_whose_beginning_is_trimmed`, which failed without the fix.
