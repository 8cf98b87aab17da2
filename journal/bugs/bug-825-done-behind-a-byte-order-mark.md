# Bug 825: `done` was ignored behind a byte order mark

**Found by** a tester of the clients.

**How it showed.** A receiver that answered in UTF-8 with a mark got the same streams after every lease.

**Cause.** An answer counted as an object only if its first byte was a brace.

**Fix.** The mark is skipped, as it is in a request.

**Cost.** None.

**Test.** `done_counts_behind_a_byte_order_mark`.
