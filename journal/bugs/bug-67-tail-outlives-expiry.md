# Bug 67: a tail outlived `expires_at`

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A stream's `expires_at` passed while it was tailed. `/v1/tail` went on sending keep-alives, and never the stream's last line.

**Cause.** An owner applies an expiry only when a call arrives, and has timers only for a TTL.

**Fix.** A `Tail` of such a stream waits for updates only until that time, and then reads again. That call makes the owner log the deletion. The
timer is the reader's, so it needs no state at the owner and survives every handoff. Long-polls and SSE have it too.

**Test.** `a_tail_ends_when_its_streams_fixed_time_has_come`.

**Cost.** A timer for each waiting reader of such a stream, and one read an hour while the stream is quiet.

**Attempts to break it.** On real nodes, 200 streams were tailed, and one of their two owners was killed 6 s before their `expires_at`. Every stream had its last line 0.1 s after that time.
