# Bug 465: a partly restored stream gave short forks, and disowned its saved offsets

**How it showed.** An independent test of the operator's tools found it, with no fault. During an `--overwrite` of 600 records, a fork got 30 of them for good. A read from an offset that was saved at the stream's end got a final 404, and was accepted five seconds later.

**The cause.** The fix of [bug 430](bug-430-unfinished-copy-forked-or-served.md) refused forks only while the copy was empty. And an offset beyond what had been copied counted as another stream's.

**The fix.** Both get 503 until the restore is finished. It costs nothing on a read that is accepted.

**The test** is `an_unfinished_copy_accepts_no_other_clients_record_and_no_offset_beyond_its_own`.
