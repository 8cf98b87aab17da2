# Bug 484: events of Latin-1 text were called UTF-8

**Found by** an independent test of the clients. The fix of [bug 335](bug-335-events-garbled-text.md) had caused it, so no release has it.

**How it showed.** Python's `requests` garbled the text, and a last `é` was held back as the start of a longer character.

**Cause.** That fix took all text for UTF-8.

**Fix.** Text in another charset is sent as it is, under that charset's name. Its plain reads give the cursor that asks for base64, so npm's reader gets exact bytes. UTF-16 cannot stand between an event's lines, so it is always in base64.

**Cost.** A content type with parameters is parsed for each response.

**Test.** `text_in_another_charset_arrives_whole_and_with_that_charsets_name`, which fails without the fix.
