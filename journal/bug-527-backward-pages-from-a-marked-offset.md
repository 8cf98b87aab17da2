# Bug 527: backward pages from an event's offset repeat bytes

**Found by** an independent test of the core.

**How it showed.** Backward pages that are bounded by an event's offset within a character or a CRLF can repeat bytes, or drop a line feed.

**Cause.** Since the fixes of bugs 482 and 483, `held_before` in `crates/http/src/streams/read.rs` applies an offset's mark to every page, and not only to the one that begins there. It showed in 38 of 150 texts. Release 0.2.0 does not have the bug.

**Open.** No fix has been tried. No test shows the bug yet.
