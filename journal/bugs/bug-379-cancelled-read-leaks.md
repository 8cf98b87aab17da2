# Bug 379: a read that FastAPI cancels leaks its connection

**Found by** the review of `72a49042`.

**How it showed.** Visitors left a route that streamed a history, and the application's file descriptors grew for good.

**The cause.** Starlette cancels a route again at every await. `asyncio.gather` passed each cancellation on to the request's own task, where it broke off httpx's closing of the connection.

**The fix.** A request through httpx whose answer has an end runs to that end in a task of its own, and only the wait for it is cancelled.
To cancel each request just once was tried first. It still leaked 22 connections for 900 visitors.

**Its cost.** A task for each such request. A cancelled call still receives its answer, and drops it.

**The test** is `test_a_read_that_is_cancelled_again_and_again_closes_its_response`.
The review's script `python_leaks_connections_when_a_reader_leaves.py` now shows no harm.

**An independent trial** of the first fix. In a node's pause, cancelled reads took 1,611 descriptors and froze the loop (441). The mend bounds them, but its timed cancellation leaked connections again on busy cores (446).
