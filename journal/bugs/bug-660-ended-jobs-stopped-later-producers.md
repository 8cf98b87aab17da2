# Bug 660: Python jobs that ended early stopped all later producers of their thread

**Found by** the review of `d26fb34c`.

**How it showed.** After a job had left records in a loop that was then closed, or after many had met their own timeouts, every later job's producer raised.

**Cause.** A thread's producers share a dispatcher, which kept a closed loop's work for ever. And a call that was cancelled before it had begun never gave its place in the window back.

**Fix.** An interruption ends all of a dispatcher's work and resets it, so nothing depends on how far a task had got. A closed loop counts as one. A new producer does not share a dispatcher whose loop has only stopped.

**Cost.** None. The records that were left fail with `unknown`.

**Test.** `test_a_job_that_ends_without_a_flush_stops_no_later_job`.
