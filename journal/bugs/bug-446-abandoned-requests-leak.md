# Bug 446: on a busy machine, Python's cancelled reads still leaked connections

**Found by** an independent test of [bug 441's fix](bug-441-cancelled-reads-pile-up.md).

**How it showed.** On busy cores, 900 visitors who left took a FastAPI process from 8 descriptors to 31, in four runs of four. Idle cores leaked none.

**Cause.** An abandoned request was cancelled a second later, whatever httpx was doing then. httpx loses a connection if it is cancelled between connecting and sending, or while it releases the connection.
Tails had the same mistake, since their callers cancelled httpx directly.

**Fix.** The timer is gone. Every request through httpx runs in a task of its own, and follows httpcore's trace. Once its caller has left, it is cancelled at the first moment at which it sends or receives.
So a silent node holds no abandoned request, and no cancellation meets a connection that is changing hands. Never to cancel leaks nothing either, but abandoned reads then keep their places for 15 s.

**Cost.** A task for each tail, which reads one piece ahead. A cancelled read gives up its connection, where it often kept it before.

**Tests.** `test_a_read_leaks_no_connection_whenever_it_is_cancelled` and its twin for tails cancel a call at each of its first 60 turns of the loop. Both fail without the fix, on idle cores.
The finder's script stays at 9 descriptors, and those of bugs 379 and 441 show no harm.
