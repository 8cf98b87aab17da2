# Bug 190: a skip that was stored was reported as not done

**How it showed.** A trial found it by reading. If an owner died after it had stored a skip and a later append of the same batch request, the skip was answered with `unavailable`, which says that it had no effect.

**The cause.** The relay finds out from the WAL what became of its calls, and ignored the entries of skips.

**The fix.** Like trims, they carry no call's ID, and now count as trims do: the answer is `unknown`.

**The test** is `a_skip_that_may_be_in_the_log_is_not_refused`, which fails without the fix. There is no cost.
