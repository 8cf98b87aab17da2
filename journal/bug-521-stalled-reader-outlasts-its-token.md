# Bug 521: a stalled reader of events outlasts its token

**Open.** Nothing is lost or leaked. **Found by** an independent test of the fix of [bug 27](bug-27-tailed-stream-behind-a-broken-link.md), which has caused it.

**How it showed.** A reader's socket was full, and its subject was suspended. Its stream, with a TTL of 10 s, was still there 231 s later. With 0.2.0 it was gone after 189 s.

**Cause.** A token's end is noticed only between chunks. The idle timeout used to end such a connection.

**Not yet tried.** Count a reader only while its token is valid.

**Test.** None yet.
