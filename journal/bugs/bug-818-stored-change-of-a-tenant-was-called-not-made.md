# Bug 818: a stored change of a tenant was called not made

**Found by** reading, as a lead of [the trials](../measurements/trials-after-0-4-0.md), and of [bug 702's kind](bug-702-purge-in-doubt-was-called-not-given.md).

**The cause.** The admin port answered 503 if a change was stored and not yet in force, or if its append was in doubt. The command line takes a 503 to mean that nothing has changed, and exits with 6.

**The fix.** Both get 504, so the command exits with 7.

**The test** is `a_change_of_settings_that_is_or_may_be_stored_is_not_called_unavailable`, which failed without the fix.
