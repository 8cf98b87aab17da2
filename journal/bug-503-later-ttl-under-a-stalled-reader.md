# Bug 503: a stalled reader loses a stream that got its TTL during the response

**Found by** an independent test of expiry. A stream got its first TTL during a response of server-sent events. The reader stalled over that response's regular end, and the stream expired.

**The cause.** [Bug 27](bug-27-tailed-stream-behind-a-broken-link.md)'s fix looks for a TTL only when the response begins.

**It is open,** and nothing has been built. The relay would have to learn the settings again before each regular end.

**The test,** which is expected to fail, is `a_stalled_reader_of_events_keeps_a_stream_that_has_got_its_ttl_meanwhile`.
