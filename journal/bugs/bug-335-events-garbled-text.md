# Bug 335: server-sent events garbled text

**Found by** the review of `72a49042`.

**How it showed.** A character that two records shared arrived as replacement characters. Python's `requests` garbled all but ASCII.

**Cause.** A client decodes each event by itself. `requests` takes text without a charset for Latin-1.

**Fix.** A character is sent with the record that completes it. A response that begins within a character reads up to three records back, so reconnecting loses nothing.
Holding whole records back instead could stall a reader for ever, on text whose records all end within a character.

Four conformance tests demand the bare content type. They use `fetch`, which decodes only UTF-8, and says what it is with `Sec-Fetch-Mode`. Every other reader is told the charset.
At first only the `User-Agent` of `requests` was, which missed any program that names itself.

npm's reader begins with a plain read. If that ends within a character, the reader has the character's first bytes, and only base64 can carry the rest.
Its offset does not tell it from a reader that has that offset from an event, and expects text. So such a read gives a marked `Stream-Cursor`, and events for that cursor are in base64, and pass the mark on.
Only a reader that knows the protocol sends a cursor back, and such a reader knows base64 too. A node of 0.2.0 ignores the mark.

**Cost.** A look at the last bytes of each event and plain read of text. A marked reader's events are a third larger.

**Tests.** `a_character_that_records_share_arrives_once_wherever_its_reader_reconnects`, `a_reader_that_would_take_events_for_latin_1_is_told_their_charset` and `a_reader_that_changes_to_events_within_a_character_gets_each_byte_once`.
The review's script `sse_text.py`, with npm's own reader, shows no harm.

**An independent trial** of the first fix. Randomly cut texts, resumed at random events and across a fork, arrived exactly.
