# Bug 256: live reads delivered nothing through a default nginx or Express

**The cause.** nginx fills its buffers first, and Express's compression its window. Nothing asked them not to.

**The fix.** Every live response has `X-Accel-Buffering: no` and `no-transform`. They are set in one place, after the rule for tokens, which replaces `Cache-Control`.
Server-sent events could also be silent for 70 s, where proxies give up after 30 or 60. They now have a comment every 25 s, from the timer that already ended the response.

**The cost.** Two more wakes and writes a minute for each reader of events.

**The test** is in `testing/clients/proxies.test.js`, with a real nginx.

**An independent check.** The protocol's stock TypeScript and Python clients skipped the comments, directly and through nginx with gzip and a read timeout of 30 s. The Python one does not reconnect when a response ends, after about a minute.
