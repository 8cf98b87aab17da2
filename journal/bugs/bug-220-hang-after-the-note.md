# Bug 220: an overwrite could hang after it had finished, and its repeat deleted appends

**How it showed.** Found by a trial, in 3 of 3 runs. The backups' store stalled as a `restore --overwrite` released its hold. The command had printed nothing, so it was killed and run again. That run replaced every stream again, with what had been appended since.

**The cause.** The note was deleted before the hold was released, so the repeat was a new restore.

**The fix.** The note goes last. A run that hangs on the backups' store is still unfinished, and the next goes on with it.

**The test** is `an_overwrite_needs_nothing_more_of_the_backups_once_it_ends_its_note`, which fails without the fix.

**The cost.** After a kill between the two, a prune may take the backup that the note names. All streams are whole by then, and the error says how to remove the note.

**The limit.** A run that is killed after the cluster has closed its note, and before it has printed its result, has finished too. Some such moment remains with any order.
