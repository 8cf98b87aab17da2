# Bug 335: server-sent events garbled text

**Found by** the review of `72a49042`.

**How it showed.** A character that two records shared arrived as replacement characters. Python's `requests` garbled all but ASCII.

**Cause.** A client decodes each event by itself. `requests` takes text without a charset for Latin-1.

**Fix.** A character is sent with the record that completes it. A response that begins within a character reads up to three records back, so reconnecting loses nothing.
Holding whole records back instead could stall a reader for ever, on text whose records all end within a character.

The charset is named only to `python-requests`, since four conformance tests demand the bare content type.

**What is left.** npm's reader begins with a plain read. If that ends within a character, the reader has the character's first bytes, and the first event has all of them. It shows one U+FFFD before the right character.
Only base64 could carry just the missing bytes. But the node cannot tell that reader from one that has its offset from an event and expects text.

**Cost.** A look at the last three bytes of each event of text.

**Test.** `a_character_that_records_share_arrives_once_wherever_its_reader_reconnects` and `a_reader_that_would_take_events_for_latin_1_is_told_their_charset`. `a_reader_that_changes_to_events_within_a_character_gets_each_byte_once` is expected to fail. The review's script shows that case, and so still a harm of 1.

**An independent trial** of the first fix. Randomly cut texts, resumed at random events and across a fork, arrived exactly. The script still shows one harm: npm's reader garbles a character where it changes to events.
