# Bug 520: in a directory, a reboot revives a stream past its fixed expiry

**Found by** an independent test of the fix of [bug 1](bug-01-wrong-clocks.md), which has caused it.

**How it showed.** A stream's expiry passed while its machine was off. It was then served again, so an append that was meant to begin the name anew went into it, and was deleted with it. A whole restore into a directory does the same.

**Cause.** A stop that only one clock has seen counts as a step of that clock, and a step puts fixed expiries off.

**Fix.** Once every clock has passed a stream's fixed expiry, the stream refuses appends with 503. If the clock is right, no append is lost with it. If the clock is wrong, its records are still there after the correction.
A retry of a stored append still succeeds, and so do a deletion, a change of the expiry, and the appends of an unfinished restore. It costs one comparison for each append.

| Not built | Why |
|---|---|
| No delay, or none across a reboot | A machine that boots with a wrong clock would delete these streams again, as with 0.2.0. |
| An append that may create the stream ends the delay | With a wrong clock, a producer's next append would delete its stream. |
| The refusal also while one slow clock delays the expiry | That clock may be the only right one, and then the stream is promised to work until its time. |

**Tests.** `a_stream_whose_fixed_expiry_has_passed_during_a_stop_takes_no_append`, which was expected to fail, and `a_deletion_a_new_expiry_or_a_corrected_clock_ends_the_doubt_about_a_fixed_expiry`.

## What is left

With a right clock, the stream can still be read for up to a day, and its name cannot begin anew unless it is deleted. Release 0.2.0 freed the name at once.
The node sees the same after a reboot in which its only clock has jumped, and to free the name would then destroy a live stream.
`a_name_is_free_at_once_if_its_fixed_expiry_has_passed_during_a_stop` is expected to fail.
