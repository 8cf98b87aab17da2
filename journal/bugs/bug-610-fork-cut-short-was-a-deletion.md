# Bug 610: a fork that was cut short counted as a deletion

**Found by** the review of `d26fb34c`.

**How it showed.** A client hung up between a fork's two commits. Its retry got 412, and feeds told of the deletion of a stream that never was.

**Cause.** The fork's owner kept the last step from coming late by logging an ordinary tombstone.

**Fix.** The owner [remembers the abort](../decisions/aborting-a-fork.md), and a fork is created only in the shard epoch of its probe.

**Cost.** A fork whose name changes owner between its steps takes another attempt. An owner remembers up to 4,096 aborts. The tombstone remains until the upgrade is finalised, and for a restore's forks.

**Test.** `a_fork_that_is_cut_short_is_no_deletion` and `a_fork_that_was_aborted_without_a_tombstone_is_created_by_no_owner`.
