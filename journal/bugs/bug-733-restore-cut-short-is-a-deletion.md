# Bug 733: a fork's restore that is cut short counts as a deletion

**Found by** reading, during the fix of [bug 610](bug-610-fork-cut-short-was-a-deletion.md). It has not been seen on real nodes.

**How it would show.** A restore by prefix ends between a fork's reference and its import. A feed later tells of a deletion under that name, which has had no stream.

**Cause.** The import is conditional on the name's last deletion, so only a tombstone stops it.

**Fix.** None yet. The import would have to name its reference and its shard epoch, as [a fork's last step does](../decisions/aborting-a-fork.md).

**Test.** `a_forks_restore_that_is_cut_short_is_no_deletion`, which is expected to fail.
