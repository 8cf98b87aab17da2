# Bug 723: an undo that was repeated after a further deletion gave another stream

**Found by** [a trial of the undo](../measurements/trial-of-the-undo.md). A name had two kept streams, and `undelete --since` brought back the first. That stream was deleted again, and the same command brought back the second.

**The cause.** The command takes the name's earliest deletion since that time. An undeletion takes its deletion off the list, so the first stream counted only by its later one.

| Option | Verdict |
|---|---|
| Take the oldest stream, or the one that has been back | No `--since` would reach the second. |
| Store the undone deletion's time in the live head | It needs new versions of the WAL and the tables. |
| **Each kept stream notes the deletions that came before its own** | Chosen. Only the streams behind an undone one need to know of it, and they stay on the list. |

A listing with `since` orders a name's streams by their first deletions since then, so the command of 0.4.0 chooses rightly too.
The notes also tell whether a live stream is an earlier run's. That went by its time of change, so an append made a repeat say that the name was in use.

**The cost.** Up to eight notes of about 16 bytes for each kept stream that has another before it. They follow its encoded head, from version 4 on.

**What a trial left.** The first fix ordered by times alone, and so failed for two deletions in one millisecond. The notes now keep their order: `a_repeated_undo_keeps_the_order_of_two_deletions_in_one_millisecond`.
Two cases stay open. Before version 4 nothing is noted, since 0.4.0 could not decode it: `a_repeated_undo_gives_the_same_stream_before_the_upgrade_is_finalised` is expected to fail.
And only the eight earliest deletions are noted, which gave another stream in 11 of 312 random undos. Two streams can take turns without end, so any bound leaves such a case.

**The tests** are `an_undo_that_is_repeated_after_a_further_deletion_gives_the_same_stream` and `each_time_reaches_the_same_stream_however_often_that_is_brought_back_and_deleted`. Both failed without the fix.
