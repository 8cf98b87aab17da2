# Bug 258: files with a byte order mark were refused without the cause

**The fix.** Keys, certificates and the JSON input of `freshet append` go through `encoding_rs`, which follows the mark and refuses malformed text.
Its companion `encoding_rs_io` was not used: it replaces malformed characters, and waits for three bytes, which would hold back a first record such as `1`.

Over HTTP, a mark before JSON in UTF-8 is dropped, and UTF-16 is refused by name, as RFC 8259 has it. Streams of text or bytes store their input as it is.

**The tests** are `files_of_keys_are_read_with_a_byte_order_mark_too` and `json_with_a_byte_order_mark_is_stored_without_it`.

**An independent check.** `freshet append` refused UTF-32, UTF-16 without a mark or cut short, a mark in the middle and a Latin-1 byte, and stored no part of the value that it was in. Only for the cut and the Latin-1 byte does its message name the encoding.
