# Bug 723: an undo that is repeated after a further deletion gives another stream

**Open.** **Found by** [a trial of the undo](../measurements/trial-of-the-undo.md). A name has two kept streams, and `undelete --since` brings back the first. That stream is deleted again, and the same command now brings back the second. Neither is lost.

**The cause.** The command takes the name's earliest deletion since that time. An undeletion takes its deletion off the list, so the first stream counts only by its later one.

**Why it is open.** The time of the undone deletion would have to be stored in the head, which needs new versions of the WAL and the tables. To take the oldest stream instead would leave no `--since` that reaches the second.

**The test** is `an_undo_that_is_repeated_after_a_further_deletion_gives_the_same_stream`, which is expected to fail.
