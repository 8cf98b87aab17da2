# Bug 665: metadata in Latin-1 got a misleading 400

**Found by** the review of `d26fb34c`.

**How it showed.** `fetch` sent a title with an accent in `Freshet-Meta`, and was told to make the metadata one JSON object.

**Cause.** `fetch` writes headers in Latin-1, and bytes that were not UTF-8 got the parser's one message.

**Fix.** The answer names the encoding, and the escapes that avoid it. It costs nothing.

**Test.** `metadata_in_latin_1_is_refused_for_its_encoding`.
