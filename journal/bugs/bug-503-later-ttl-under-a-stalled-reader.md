# Bug 503: a stalled reader loses a stream that got its TTL during the response

**Found by** an independent test of expiry. A stream got its first TTL during a response of server-sent events. The reader stalled over that response's regular end, and the stream expired.

**The cause.** [Bug 27](bug-27-tailed-stream-behind-a-broken-link.md)'s fix looks for a TTL only when the response begins.

**The rule.** A live response lasts as long as its connection and [its token](bug-521-stalled-reader-outlasts-its-token.md), whatever its stream's settings. Any stream may get a TTL later, so nothing may depend on having seen one.

| Depended on a known TTL | Now |
|---|---|
| Events ended after 50 to 70 s, but for a TTL or `python-httpx` | They never do. The protocol only recommends that end. |
| A stalled reader's connection was closed as idle | No connection with a live response is idle. |
| After a handoff, the relay subscribed again for a stalled reader | It does so for every reader that has not read again within a second. |
| A sealed node reported a cut to the owner | It also does so for any reader that has stalled over an interruption. |

The last two were not in the report. A change of settings tells readers to read again, but one whose socket is full does not, so its relay never learned of the TTL.

**The option that lost** was to look at the settings again before each regular end. A TTL that comes after that end, while the client has yet to read it, still expires the stream.

**Cost.** Readers of events no longer spread over the nodes once a minute, and a CDN cannot join them. A stalled reader keeps its connection until memory is short.
After a handoff, each stalled reader costs one read without records.

**A wrong guess.** At first every response of events had `Connection: close`, since any might leave a stand-in. But the drills demand that a connection can be used again after events. So only a known TTL announces the close.

**What it broke.** The test that attacks every pool of memory never ended. Its client had asked for more tails than a connection may have, and relied on the idle timeout to free the rest. It now gives those up after the same 135 s.

**Tests.** `a_stalled_reader_keeps_its_response_and_its_stream_whenever_that_gets_a_ttl` tries events and `/v1/tail`, both versions of HTTP, a full and an empty socket, and four times for the TTL.
Its neighbours have feeds and long-polls. The cut is in `a_stalled_reader_at_a_node_that_is_cut_off_keeps_a_stream_whose_ttl_it_does_not_know_of`.
