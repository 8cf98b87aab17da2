# Bug 497: a second whole restore undoes the erasures that were made in the first

**Found by** an independent test of the operator's tools.

**How it shows.** A cluster is restored or moved, and its old bucket stays. A user is erased and a subject revoked in the new cluster. A further restore from the old backups brings both back, without a warning.

**The cause.** A restore [looks for erasures](bug-361-restores-undo-erasures.md) only in the bucket that was backed up. Nothing there or in the backups names a successor.

**It is open, and no fix has been tried.** `backup-eras/` shows that a restore has been made, but a drill leaves such a note too, and its erasures must not count.
A fix could note each restore's bucket there, and refuse the next until the operator says which cluster has taken over. A move would need a note in the old bucket, to which `adopt-copy` has no access.

**The test** `a_second_restore_undoes_no_erasure_of_the_first_restored_cluster` is expected to fail.
