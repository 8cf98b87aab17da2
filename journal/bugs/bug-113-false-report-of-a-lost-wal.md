# Bug 113: a recovery that was overtaken logged the deleted WAL as lost

Found by a trial, which cut one of three nodes from the store for 25 s.

**How it showed.** The node logged `stopped a sealed node's shards`, and that an object of its WAL was lost. Nothing was stopped or lost, and the status and the metrics were right.

**Cause.** Its peers had recovered its epoch and deleted the WAL. Its own recovery of that epoch then went on, and logged the gap that it found.

**Fix.** A recovery that finds a gap first asks the database whether the sealed node is still a member.

**Test.** `a_recovery_that_was_overtaken_does_not_report_the_deleted_wal_as_lost`.

**Cost.** One query for each attempt that finds a gap.

**Attempts to break it.** After a trial's cut of 25 s from the store, no false report was logged. A WAL that was really lost still stopped its shards, and was logged.
