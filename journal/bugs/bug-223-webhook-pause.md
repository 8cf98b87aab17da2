# Bug 223: a failed webhook was sent again after up to 72 s

**How it showed.** Found by a trial. Of 20 subscriptions whose receiver kept failing, 7 waited over 61 s, where 1 to 60 s are promised.

**The cause.** The jitter of a fifth was applied after the bounds. **The fix** applies them after it too.

**The test** is `the_pause_after_a_failure_stays_within_its_bounds_whatever_the_jitter`, which fails without the fix.

**The cost.** At either bound, half of the pauses are the same, so the retries of many subscriptions spread more slowly.
