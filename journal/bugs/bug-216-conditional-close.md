# Bug 216: a conditional close succeeded on a stream that ended elsewhere

**How it showed.** Found by a trial, with no fault. A writer closed a stream with `Freshet-If-Next`, after another had appended a record and closed it. It got 204, and so took the history to end with what it had read. Nothing was stored or lost.

**The cause.** A close of a closed stream was answered as a duplicate before its condition was looked at.

**The fix.** It gets 412 unless the stream ends where it says. A close that is sent again still succeeds, since it has added no record.

**The test** is `a_close_with_a_condition_succeeds_only_where_the_closed_stream_ends`, which fails without the fix.

**The cost.** None.
