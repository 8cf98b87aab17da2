# Bug 528: a reader of events can miss the start of a character

**Found by** an independent test of the core.

**How it showed.** If two records share a character, a reader of events misses its first bytes after a trim at the event's offset, or in a plain read from the event's ID.

**Cause.** Events hold those bytes back. A trim ignores the mark of bug 482, and an event's ID has none. Each case showed in 71 of 150 texts. Release 0.2.0 holds nothing back.

**Fix.** A trim keeps the records that have held bytes, and an event's ID has the mark. A read whose held bytes are gone gets 410. [Bug 527](bug-527-backward-pages-from-a-marked-offset.md) has the rule and the tests.
