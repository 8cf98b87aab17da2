# Bug 255: a node with memory to spare closed keep-alive connections unannounced

**How it showed.** Of 9,000 clients that each posted 10 kB a second to a node of 6 GiB, 2,100 lost a POST.

**The cause.** A connection that had read over 8 KiB was charged 96 KiB more, the most that its buffers can take. The pool filled, and each new connection evicted idle ones.

**The fix.** Over HTTP/1.1 the charge is three times the most that was read between two writes, up to those 96 KiB: 62 KiB in all for these clients, in place of 128.
And from 29/32 of the pool, just below where new connections evict, every response says `Connection: close`, and counts in `evictions_total`.

**What was left out.** A connection that is already idle can still be evicted, for another tenant or in a burst of new connections: HTTP/1.1 cannot announce that.
`Keep-Alive: timeout` would make some clients keep idle connections for longer than they do now.

**The tests** are `a_connection_is_charged_by_the_size_of_its_requests` and `more_connections_than_fit_are_closed_only_after_saying_so`.

**An independent check.** 9,000 connections posted four times each to a node with 6 GiB, and none was closed.
