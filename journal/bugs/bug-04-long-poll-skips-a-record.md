# Bug 4: a long-poll skipped a record

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A long-poll from `offset=now` got a record while the memory for responses was short. It answered with the next one.

**Cause.** After its wait for memory the request began again, and so resolved `now`, or `last`, a second time.

**Fix.** A long-poll and the opening of an SSE response keep their tail, and rewind it to the dropped chunk. So the start and the stream's ID
stay as they were. A read that is not live still begins again: it has waited for nothing, and `last=N` must give N records.

**Test.** `a_long_poll_that_has_to_wait_for_memory_skips_no_record`.

**Cost.** None measured.

**Attempts to break it.** A trim during the wait gave 410 to a reader that had named no record: see [bug 90](bug-90-last-and-a-trim.md).
