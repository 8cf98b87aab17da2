# Bug 483: a CRLF that two records shared was two line breaks

**Found by** an independent test of the clients.

**How it showed.** A live reader of events got an empty line that a later reader did not.

**Cause.** CR and LF were joined only within an event.

**Fix.** A CRLF counts as a character that records may share. It is sent with its CR, and its LF is dropped, also after a reconnection.

**Cost.** A response that begins with an LF reads up to three records back.

**Test.** `a_crlf_that_records_share_is_one_line_break_wherever_its_reader_reconnects`, which fails without the fix.
