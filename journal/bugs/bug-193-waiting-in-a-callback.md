# Bug 193: a call that waited in a callback deadlocked the Python client

**How it showed.** Found by reading the code, and confirmed by the tests below. `Work.close()` in a future's callback never returned, and the client stored no further record.
So it was with `close()`, `flush()`, every other call that waits, and `result()` of an unsettled future.

**The cause.** The plain client runs callbacks, and `on_deletions_forgotten`, on its event loop's thread. These calls waited there for that loop.

**The fix.** On that thread `Work.close()` stops the worker at once, and has it leave in the background. Every call that would have to wait raises `RuntimeError` before it does anything.
That includes the client's `close()`, whose return means that all is flushed.

**The tests** are `test_a_callback_can_close_a_worker` and `test_a_call_that_would_wait_in_a_callback_raises…`. Both hang without the fix.

**The cost.** None. A callback that waits by other means, such as `concurrent.futures.wait`, still holds the client up for that long.
