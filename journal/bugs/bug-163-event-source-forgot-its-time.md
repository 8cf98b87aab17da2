# Bug 163: an `EventSource` with `since` got earlier records once it had reconnected

**How it showed.** Found by a trial, which attacked the fix of [bug 130](bug-130-since-in-the-future.md). With `since` an hour ahead, the second response had all of the 36 records that the first had skipped.

**The cause.** `Last-Event-ID` replaced the query's start, and with it the time.

**The fix.** The tail is made from the query, and then continues at the event's number.

**The test** is `an_event_source_that_reconnects_gets_no_record_from_before_its_time`, which fails without the fix. The trial's case now passes.

**The cost.** None.
