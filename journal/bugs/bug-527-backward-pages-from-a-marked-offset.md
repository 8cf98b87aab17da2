# Bugs 527 and 528: an event's offset was taken for a record boundary

**Found by** an independent test of the core. The review of `68a9f1c4` added `before=` and batch reads.

**How it showed.** Backward pages that were bounded by an event's offset within a character or a CRLF repeated bytes, or dropped a line feed, in 38 of 150 texts.
[A trim at that offset, or a read from the event's ID](bug-528-held-bytes-after-a-trim.md), lost a character's first bytes. `before=` gave such bytes twice, and a batch read missed them.

**Cause.** [Bug 482](bug-482-offset-behind-held-bytes.md)'s fix put a mark into the offset's text. The parser dropped it, and one parameter of one request looked at the text again.

## The rule

A marked offset is a position among the stream's bytes, and parses as a `MarkedOffset`. No caller gets a plain `Offset` from it without choosing how:

| Choice | Users |
|---|---|
| The exact position | `offset`, `Last-Event-ID` and `before` of plain reads, long-polls and events, also in base64 |
| `first_needed` | Trims, over HTTP, in a batch and from the command line |
| `between_records`, which fails within a character | `format=records`, batch reads, `/v1/tail`, `freshet read`, and `Offset::from_str` in the Rust client |
| `boundary` | Forks, `Freshet-If-Next`, acknowledgements |

The mark has two digits. The first is still the 5 that release 0.3.0 looks for, so its nodes treat new marks as they treat their own. The second is 1 to 3 for the records that hold bytes, or 4 for a CR.
A mark of 0.3.0 has 0 there. A read of text looks back to find out what it stands for, a trim keeps three records, and a read of whole records refuses it, even if it stood for a CR.

## Options

| Option | Why not |
|---|---|
| A field in `Offset` | `Offset` is stored in heads and sent to peers. No owner needs the mark, and the formats would have changed. |
| Hold whole records back | A record that ends with a CR would wait for the next one, perhaps for ever. |
| Count held bytes in the mark, not records | A trim could not tell how many records to keep without a read, for which its token may have no right. |
| Let a batch read begin at the record that has the held bytes | It would repeat the bytes before them. |
| End a page at the CR, and drop the LF from the next read | `a CR` and `LF LF b` would join to `a CR LF b`, which has lost a line. So a page that ends behind a CR reads one record ahead, and takes the LF. |

With `limit=1`, the held bytes can lie in three pages. So a page that begins or ends among them has marks of its own in `Freshet-Page-Offset` and `Stream-Next-Offset`.

Listing the users found two more cases. Events in base64 ignored the mark. A long-poll answered 204 if the stream was closed within the character, and so never gave its bytes.

**Cost.** A page that ends at a marked offset may make one more read. Reads without a mark make none.

**Tests.** `the_parts_that_a_reader_gets_by_any_way_make_up_the_text` cuts 420 random texts in five charsets, and follows each by a random chain of all these users, with marks of both releases.
`a_read_whose_held_bytes_have_been_trimmed_is_refused`, `a_trim_at_a_marked_offset_of_0_3_0_keeps_the_held_bytes` and `a_character_that_its_stream_never_finishes_is_given_by_every_read` have the rare cases.
