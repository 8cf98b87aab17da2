# Bug 528: a reader of events can miss the start of a character

**Found by** an independent test of the core.

**How it showed.** If two records share a character, a reader of events misses its first bytes after a trim at the event's offset, or in a plain read from the event's ID.

**Cause.** Events hold those bytes back. A trim ignores the mark of bug 482, and an event's ID has none. Each case showed in 71 of 150 texts. Release 0.2.0 holds nothing back.

**Open.** No fix has been tried. No test shows the bug yet.
