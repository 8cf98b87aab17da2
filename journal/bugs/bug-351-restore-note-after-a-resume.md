# Bug 351: `restore --prefix` failed for good after a resume

**How it showed.** The review of `72a49042` found it. If an earlier restore had left its note, every later one of that prefix failed with a message about lost records.

**The cause.** The note is an open stream, so it skips numbers too, and its reader stopped at them.

**The fix.** The reader goes on behind them, as the cluster's other readers of its own streams do.

**The cost.** None.

**The test** is `a_restore_reads_the_note_of_an_earlier_one_past_its_skipped_numbers`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm.
