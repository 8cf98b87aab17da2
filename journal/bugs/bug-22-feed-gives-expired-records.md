# Bug 22: a feed gave expired records

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A feed with records, and so an export, gave records 10 s after their retention had ended, and those of an expired stream.

**Cause.** A feed reads the runs and the WAL, and an expiry or a retention takes effect only when a call or a compaction meets the stream.

**Fix.** Unless a poll's cursors are all up to date and read only the WAL, `ExpiryFilter` looks at the head of each stream that has records in the page:
in memory, or in the runs if a table's earliest deadline has passed. A stream that seems to have something due, or to have lost those records, is
inspected, and the page keeps what that shows. The heads alone cannot decide, since a tailed stream outlives its logged deadline.

**Test.** `a_feed_gives_no_record_past_its_retention_and_none_of_an_expired_stream`.

**Cost.** A feed that is catching up takes each stream's lock once. In a shard with a deadline that has passed it looks each cold stream up, and waits for a WAL
write for each 256 that are due. It no longer gives the records of a stream that has just been deleted or trimmed.

**Attempts to break it.** On real nodes, 1,200 streams with a retention or a TTL of a few seconds were written, and one of two nodes was killed. A feed 20 s later gave none of their records,
and gave those of a stream without either. Nor did it give any of 200 streams whose `expires_at` had passed.
