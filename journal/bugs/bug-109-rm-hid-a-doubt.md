# Bug 109: `freshet rm` hid a deletion behind another's failure

**How it showed.** Found by a review. `freshet rm a b` reported only the first failure. So it could exit with 6, "try again", although `b` had been
deleted, or might yet be.

**The fix.** All results are looked at. A deletion in doubt decides the exit code, and the message says how many streams are gone and how many failed.

**The test** is `no_failure_hides_a_deletion_that_is_done_or_in_doubt`.

**Its cost.** None.

**Attempts to break it.** With one owner frozen, a trial's `rm` said "3 of 6 streams are gone" and exited with 7. With that owner dead and the database down, it gave the same count and exited with 6.
A review judged the tests that the fix changed as strict as before.
