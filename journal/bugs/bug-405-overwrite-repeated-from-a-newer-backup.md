# Bug 405: a repeated `--overwrite` took a newer backup, and destroyed later appends

**How it showed.** An independent test of the operator's tools found it. An `--overwrite` skipped one stream, and a scheduled backup ran. The same command then replaced the 50 finished streams again, with what had been appended to them.

**The cause.** The note of a restore that had only skipped streams mattered only to runs from the same backup.

**The fix.** If that restore and the new one are both `--overwrite`s, another backup must be named with `--at`. A refusal of every other backup would stop all later restores of the prefix, since a skip is the usual outcome without `--overwrite`, and such a run destroys nothing.
A whole restore that finds its bucket in use now says that an interrupted one needs its `--at`.

**The cost.** A later `--overwrite` of that prefix needs `--at` once.

**The test** is `the_repeat_of_an_overwrite_that_has_skipped_a_stream_takes_no_newer_backup_unasked`. The finder's script finds no harm.

**An independent trial** of the first fix. The script finds no harm. The repeat is refused, and later appends stay.
