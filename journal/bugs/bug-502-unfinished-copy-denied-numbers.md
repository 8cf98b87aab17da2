# Bug 502: an unfinished copy denied the numbers that it had yet to reach

**Found by** an independent test of the operator's tools.

**How it showed.** During a restore, a read from such a number got a final 400, a page before it had the wrong records, and a conditional append got 412. Offsets got 503.

**Cause.** Only an offset that the stream refused was compared with the original's end, and a plain number is never refused.

**Fix.** All three get 503 until the restore has got that far. It costs a read one comparison.

**Test.** `an_unfinished_copy_denies_no_number_that_it_has_yet_to_reach`.
