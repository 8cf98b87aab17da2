# Bug 521: a stalled reader of events outlasts its token

Nothing was lost or leaked. **Found by** an independent test of the fix of [bug 27](bug-27-tailed-stream-behind-a-broken-link.md), which has caused it.

**How it showed.** A reader's socket was full, and its subject was suspended. Its stream, with a TTL of 10 s, was still there 231 s later. With 0.2.0 it was gone after 189 s.

**Cause.** A token's end is noticed only between chunks. The idle timeout used to end such a connection.

**Fix.** The router makes every streaming response [a live one](../../crates/request/src/handler/live.rs). If it has a token, a task watches that. A response that has not ended by itself 2 s after its token
is reset, or over HTTP/1.1 loses its connection. The stand-ins that an ended response leaves behind go with the token too.

| Option | Why not |
|---|---|
| Cut the response off at once | A client that reads would get an error at each token's end, where it now gets a proper end. |
| Drop only the response's tails, from outside | That needs a lock for each frame, and leaves the connection to a client that has no right to it. |

**Cost.** One sleeping task for each live response with a token. If the cluster's time steps past a token's expiry, a stalled reader lasts until the time that its token had left has passed. It gets no record meanwhile.

**Test.** `a_live_response_ends_with_its_token_and_then_keeps_no_stream`, for events, `/v1/tail`, feeds and long-polls over both versions of HTTP. No test ends a token under a stand-in.
