# Bug 733: a fork's restore that was cut short counted as a deletion

**Found by** reading, during the fix of [bug 610](bug-610-fork-cut-short-was-a-deletion.md). A restore by prefix ends between a fork's reference and its import. A feed later told of a deletion under that name, which had had no stream.

**The cause.** The import is conditional on the name's last deletion, so only a tombstone stops it.

**The fix.** The tombstone stays, but it has the reference's made-up ID, which no stream can have. Feeds and the listing of deleted streams pass over such a tombstone.
If the name's last stream has been deleted, the tombstone repeats that stream's ID, so that a feed which lags still hears of that deletion.
To have the import name its reference and its shard epoch, as [a fork's last step does](../decisions/aborting-a-fork.md), would have changed the public binary API.

**The cost** is none. A write with an earlier `Freshet-Last-Deletion` is still refused, as the import must be. The erasure of the fork's ancestor still reports the fork's name as deleted.

**The tests** are `a_forks_restore_that_is_cut_short_is_no_deletion`, which failed without the fix, and `the_abort_of_a_forks_restore_hides_no_deletion`.
The first now follows a feed on a node. It used to demand that no tombstone be logged.
