# Bug 781: a request whose head came in pieces was dated by the last

**Found by** a tester of [the check of late changes](../decisions/late-changes.md), before its release. A trim whose head broke off for 2 s destroyed the records of a stream that was created in the break.

**The cause.** The door dated a request when its head was whole, by the read that had brought the end.

**The fix.** If a connection's input runs out inside a head, the door keeps that input's date for the request.
It cannot tell that a head has begun from a part of a TLS record, or from three bytes of an HTTP/2 frame. Those count as held by the network.

**The cost.** One more time is kept for each connection.

**The test** is `a_request_whose_head_comes_in_pieces_arrives_with_the_first`, for HTTP/1.1 and HTTP/2.
