# Bug 732: a fenced receiver's answer moved its cursors

**Found by** a tester of subscriptions.

**How it showed.** A receiver renewed its lease once, overran it, and was told `FENCED`. It then answered the webhook with `{"done": true}`, and its records were in no later wake.

**Cause.** A callback that finds a lease over saves nothing. The dispatcher took the answer for that of the current wake, without a look at the lease.

**Fix.** The dispatcher ends a lease that has run out before it applies an answer.

**Cost.** None.

**Test.** `a_receiver_that_has_overrun_its_lease_moves_no_cursor_by_its_answer`.
