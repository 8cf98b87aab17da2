# Bug 801: a pipelined change reached a later stream

**Found by** a tester of the core, before its release. A trim was second on an HTTP/1.1 connection, behind a long-poll. It destroyed the records of a stream that was created meanwhile.

**The cause.** The door kept a date for bytes in a socket and for part of a head. Whole requests that it had read and not decoded had none, so they arrived when their turn came. So did HTTP/2 frames behind a paused upload.

**The fix.** Input that waits to be decoded keeps its date. A connection keeps the dates of up to 32 reads. With one, a client that never stops pipelining would keep its first for ever. A first fix had two, and a tester's pipeline of 16 was dated up to 2 s too early.

**The cost.** 40 bytes for each connection, and up to 768 more while it has such input. Beyond 32 waiting reads, a request is dated too early.

**The tests** are `a_pipelined_change_arrives_when_it_is_sent_and_not_when_its_turn_comes` and `a_client_that_always_has_three_requests_waiting_is_dated_neither_late_nor_long_ago`.
