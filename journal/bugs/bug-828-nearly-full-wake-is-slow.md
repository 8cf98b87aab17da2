# Bug 828: a wake that is nearly full of unacknowledged streams lets few others in

**Open.** It is what is left of [bug 514](bug-514-unacknowledged-streams-starve-a-subscription.md). Nothing is lost.

**Found by** a tester of that fix.

**How it shows.** Beside 255 unacknowledged streams, 37 of 500 healthy ones were woken in 40 s. Beside 256, all were in 7 s.

**Cause.** Links are set aside only if all of them have been passed over.

**No fix was tried.** A worker that takes one stream from each wake looks the same for one wake, and a lower threshold would set its whole backlog aside. A fix must count how often a link has been passed over.

**Test.** `a_wake_that_is_nearly_full_of_unacknowledged_streams_lets_many_others_in` is expected to fail.
