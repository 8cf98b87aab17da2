# Bug 378: a Python logging handler that waits for its record deadlocks the program

**Found by** the review of `72a49042`.

**How it showed.** With the root logger at `INFO`, the program hung for good within seconds.

**The cause.** httpx logs each request. So the client's thread waited for the handler's lock, whose holder waited for that thread.

**The fix.** A filter on the loggers of httpx, httpcore and asyncio drops what they log on the plain client's loop.

**Its cost.** Those lines are not logged. The application's own use of httpx, and `AsyncFreshet`, log as before.

**The test** is `test_a_logging_handler_may_wait_for_the_client`.
The review's script `python_logging_handler_deadlocks_its_client.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
