# Bug 383: common readers of server-sent events failed

**Found by** the review of `72a49042`.

**How it showed.** aiohttp refused a replay, which was one line of up to 1 MiB. The protocol's Python reader ended without an error after a minute.

**Cause.** A chunk was one event. That reader never reconnects, and every response ended after 50 to 70 s.

**Fix.** An event has up to 32 KiB of records. A response to `python-httpx`, which is that reader's name, has no regular end.

A larger record is still one event, since an offset cannot point into it. That reader still ends quietly if its node shuts down or its token expires.

No one rule suits all readers. Version 0.1.0 of that reader knows two events, asks once, and takes a clean end for its stream's end, so only an endless response keeps it going.
The protocol, and promise H19, have a response end about once a minute, and a reader that buffers whole responses would hang without that. A broken end would fail every other reader once a minute.
So one side must be told apart, and the request has nothing but its `User-Agent` for that.

**Cost.** About 200 bytes of framing for each 32 KiB of a replay.

**Test.** `a_replay_has_no_line_that_is_too_long_for_a_stock_reader` and `a_reader_that_never_reconnects_gets_a_record_after_ten_quiet_minutes`. On a real node, aiohttp 3.14.5 read 9,000 records, and `durable-streams` 0.1.0 got a record after 200 quiet seconds. Both failed on 0.2.0.

**An independent trial** of the first fix. Replays of 1 MB had no line above 37 KB, in text, JSON and base64. The quiet minute of the protocol's Python reader was not tried.
