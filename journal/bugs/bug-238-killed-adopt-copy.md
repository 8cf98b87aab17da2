# Bug 238: a killed `adopt-copy` could not be run again

**How it showed.** The second run called the copy the original's bucket. A node started all the same, believed witnesses that were newer than the copied WALs, and stopped sound shards.

**Cause.** The command recorded the new pairing, and only then deleted those witnesses, sealed the original's nodes and logged an upgrade.

**Fix.** All three come before the pairing is recorded, and after every check has passed. Until then nodes refuse the copy, and the command can be repeated.
Moving only the deletions would have left a copy whose map sends clients to the original's nodes.

**Test.** `no_node_starts_after_a_killed_adopt_copy_until_that_has_been_run_again`.
