# Bug 35: silent connections failed the probes, and kept new nodes out

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** With 2,000 silent connections on the admin port, `/ready` and `/health` missed their timeouts. With 3,000 on each peer port, a
new node could open no link.

**The cause.** Each listener stopped accepting at its bound. An honest caller then waited in the kernel's backlog until all before it had timed out.

**The fix.** They keep accepting, and a connection that has not got anywhere gives way once 2,048 newer ones have come (`Newcomers`). On the admin
port a connection gets no memory until it has sent a byte, and takes that of the longest idle one, which has had at least 0.1 s.

**Its cost.** Up to 2,048 more files for each port. A flood that is fast enough still wins: one that opens 2,048 connections within a peer's
handshake, or sends a byte on 10,000 to the admin port. Only a limit by address, in front of the node, stops that.

**The tests** are `a_crowd_without_tokens_on_the_admin_port_fails_no_probe` and `a_silent_crowd_on_the_peer_port_keeps_no_newcomer_waiting`.

**Attempts to break it.** Six kinds of crowd, of 2,000 connections each, on the admin port: finished requests, stalled and chunked bodies,
refused uploads, and HTTP/2 without a window or without an end. No probe took more than 0.6 s. The peer port without TLS had no test, and now has
`silent_connections_to_the_peer_port_keep_no_newcomer_waiting`.
