# Bug 61: a failover's backlog delays healthy streams and their tails (open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it shows.** Three nodes of one thread lose one. At 60% of their CPU, long-polls got acknowledged records of healthy owners up to 4.9 s
late, and at 85% up to 9.7 s. Appends to streams that never moved waited up to 6 s. [P3](../docs/promises.md) allows a tail 2 s.

**Cause.** The calls that were held during the failover, and the clients' retries, all come at once. The survivors' threads are saturated
until that backlog is gone, and [the scheduler](admission.md) serves a tenant's requests oldest first. Nothing lets a tail or a stream
that did not move go ahead.

**Test.** `a_failovers_backlog_delays_no_healthy_stream_and_no_reader_of_one_by_two_seconds`, in
[the simulation](../testing/sim/src/peak/known_issues.rs), is expected to fail. Two survivors have the capacity, at nine tenths of their
cores. An outage of the database holds the failover up for 12 s. In each of eight seeds, a request for a stream that did not move then waited 4 to 10 s.
After a prompt failover the simulation's backlog is too small to show the bug reliably: reads waited 0.5 to 2.2 s.

**No fix was tried.** An HTTP/2 connection waits for the scheduler before it is parsed, so the node does not yet know which of its
requests are tails. A fix has to make the backlog wait after parsing, and to release held calls no faster than there is CPU to spare.
That reorders all of admission, and [the last change of order](admission.md) took many runs at full size to get right.
