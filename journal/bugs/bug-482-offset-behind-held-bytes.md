# Bug 482: a plain read from an event's offset lacked a character's first bytes

**Found by** an independent test of the clients.

**How it showed.** npm's reader saved an event's offset within a character that two records share. It resumed there with a plain read, as it always does, and got only the character's last byte.

**Cause.** The fix of [bug 335](bug-335-events-garbled-text.md) holds the first bytes back, but the offset lay behind their record.

**Fix.** Such an offset is marked, in a digit that every parser ignores. Any read from a marked offset begins with the held bytes, and one without records passes the mark on.
To hold the whole record back could stall a reader for ever.

**Cost.** A read from a marked offset reads up to three records back. A node of 0.2.0 ignores the mark.

**Test.** `any_read_from_an_events_offset_within_a_character_gets_all_of_that`, which fails without the fix.
