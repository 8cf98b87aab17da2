# Bug 178: a reader whose time lay ahead was refused when it reconnected

**How it showed.** Found by a trial, which attacked the fix of [bug 163](bug-163-event-source-forgot-its-time.md). An `EventSource` with a `since` 80 s ahead read a stream with a retention of 10 s.
When its response ended after a minute, it reconnected, got 410 and gave up, although every trimmed record was from before its time.

**The cause.** The node skipped the early records in silence, so the reader resumed from where it had begun. Tails of the batch API were told no more.

**The fix.** A tail gives an empty chunk for the early records that it passes, which moves the reader's position.

**The test** is `a_tail_from_a_time_to_come_gives_no_record_from_before_it_and_tells_how_far_it_is`, which fails without the fix.

**The cost.** Such a reader gets an empty event or page for each early append.

**An attempt to break it.** A trial found that a long-poll now ended at the first early append, and that its reader, which goes on by offset, then got the next early records.
A poll now waits through empty chunks. The test is `a_long_poll_from_a_time_to_come_does_not_end_at_a_record_from_before_it`.
