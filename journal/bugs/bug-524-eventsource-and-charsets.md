# Bug 524: a browser's `EventSource` refuses text in another charset

**Found by** an independent test of the clients.

**How it showed.** Chromium's `EventSource` gets no record from a text stream whose type names another charset than UTF-8.

**Cause.** The fix of bug 484 names the stream's charset to browsers too, in `crates/http/src/streams/sse/mod.rs`. Release 0.2.0 does not have the bug.

**Bug 534,** from the review of `68a9f1c4`, had the same root. Only UTF-8 remembered a CR, so a CRLF that two records shared was two line breaks in every other charset.

**Fix.** An event of text is always UTF-8, as its standard demands. A charset of single bytes is converted with `encoding_rs`, and goes through the same code for line breaks. Every other charset is sent in base64.

| Option | Why not |
|---|---|
| Name the charset only to readers that are no browsers | A browser would show replacement characters. |
| Convert Shift JIS, GBK and the like too | A byte does not show whether it begins a character. A reader that starts at `now` or at a time could be given wrong characters. |

**Cost.** A program that read such a charset as text from 0.3.0 must now decode base64, as the response's header tells it. As in browsers, `iso-8859-1` and `us-ascii` are taken for `windows-1252`.
One byte can become three, so such an event has a third as many bytes of records.

**Tests.** `text_in_another_charset_arrives_as_utf_8`, `converted_text_has_no_line_that_is_too_long_for_a_stock_reader` and `the_parts_that_a_reader_gets_by_any_way_make_up_the_text`.
