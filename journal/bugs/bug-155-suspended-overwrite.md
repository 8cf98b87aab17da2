# Bug 155: a suspended overwrite brought its note back, and deleted a stream

**How it showed.** Found by a trial on real processes. A run of `restore --prefix --overwrite` was suspended, and another finished the restore. The first then created the note again, and replaced a stream that clients had written since.

**The cause.** Its survey, which says what may be replaced, was taken after the other run had ended. And it wrote its note whatever had become of it. Reading the code showed a second way:
a run that had found no note covered the one that another had written meanwhile, and so began a new restore under another ID.

**The fix.** Both writes are a compare-and-swap. The note must say what the run has read, and the append names its next number and its name's last deletion. Otherwise the run fails, before it has changed a stream.

A run that is held up before its first record, while another runs to its end, finds no trace of that. It is a new restore, as if it had been started then.

**The test** is `an_overwrite_that_is_held_up_at_its_note_replaces_nothing_that_another_run_has_restored`.

**The cost.** A few more calls for each run. Of two runs that begin at once, one may have to be run again.
