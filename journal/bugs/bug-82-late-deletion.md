# Bug 82: a deletion succeeded while its request could still run

**How it showed.** Found by a trial. A program deleted a name that had no stream, created it and appended. The node that had the deletion was
paused, so the call timed out. When the node woke, it deleted the new stream with its acknowledged records: 17 streams of 35.

**Cause.** After a lost answer all three clients looked the stream up, and reported success if it was absent, closed or trimmed. That shows the
stream's state, and not that the request has been used up. The erasure of a name had just been given the same lookup.

**Fix.** The lookups are gone. Such a call fails with `unknown`.

**Tests.** "A change in doubt stays unknown, and is never sent again", in all three clients. Each replaces a test that demanded the lookup.

**Cost.** A close, trim or deletion that is in flight when its node dies now fails, though it may have been done. A caller that repeats it, and then
uses the name again, can still meet the first request.

**Attempts to break it.** Through kills, stops and pauses of three real nodes, 12 of 7,879 deletions ended as `unknown`, and none of 7,591 streams that were
created after a successful one was lost. A review judged the new tests stricter than the old, but for a retry after a clean refusal that Rust's no longer
demanded. It does again.
