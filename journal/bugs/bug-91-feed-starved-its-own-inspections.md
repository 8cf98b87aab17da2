# Bug 91: on a small node, a feed stalled on an expired stream with a large record

**How it showed.** With `--memory 256MiB`, a cold stream with a record of 7.9 MiB and a TTL that had run out made a feed with records give only positions, until something
else touched that stream. Found by a trial. It came with the fix of [bug 22](bug-22-feed-gives-expired-records.md).

**Cause.** A poll reserves its page in the pool for waiting calls, and then inspects the streams that seem to have expired. An inspection that must load its stream
asked the same pool, where the page had taken all of its tenant's share. It was refused, the poll failed, and the next did the same.

**Fix.** The poll reserves the memory of its inspections together with its page, and they ask for none.

**Test.** `a_feed_on_a_small_node_gets_past_a_cold_expired_stream_with_a_large_record`, which never ends its feed without the fix.

**Cost.** A page that is catching up holds up to 256 KiB more.

**Attempts to break it.** A trial ran one feed on one node, and six at once through a relay, at 256 MiB, over cold expired streams of 7.9 MiB and 600 small ones.
Each gave exactly the live records within 2.1 s.
