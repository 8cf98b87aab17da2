# Bug 524: a browser's `EventSource` refuses text in another charset

**Found by** an independent test of the clients.

**How it showed.** Chromium's `EventSource` gets no record from a text stream whose type names another charset than UTF-8.

**Cause.** The fix of bug 484 names the stream's charset to browsers too, in `crates/http/src/streams/sse/mod.rs`. Release 0.2.0 does not have the bug.

**Open.** No fix has been tried. No test shows the bug yet.
