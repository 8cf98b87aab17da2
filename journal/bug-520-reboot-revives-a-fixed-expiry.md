# Bug 520: in a directory, a reboot revives a stream past its fixed expiry

**Open.** **Found by** an independent test of the fix of [bug 1](bug-01-wrong-clocks.md), which has caused it.

**How it showed.** A stream's expiry passed while its machine was off. It was then served again, so an append that was meant to begin the name anew went into it, and was deleted with it. A whole restore into a directory does the same.

**Cause.** A stop that only one clock has seen counts as a step of that clock, and a step puts fixed expiries off.

**Not yet tried.** Refuse changes while the deadline has passed and its delay has not. That is safe whether or not the clock was right.

**Test.** `a_stream_whose_fixed_expiry_has_passed_during_a_stop_takes_no_append` is expected to fail.
