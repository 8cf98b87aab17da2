# Bug 174: closing a Python client or worker that another thread was using

**How it showed.** Found by a tester, who attacked the fix of [bug 164](bug-164-worker-of-a-closed-client.md). `Work.close()` raised while another thread's loop waited, and the worker went on.
`Freshet.close()` beside a thread that appended left futures that never settled. With asyncio, closing the client ended a waiting loop with httpx's `RuntimeError`, and a worker that was joining stayed a member for its lease.

**The cause.** `Work.close()` only closed generators. The event loop accepted work after it had cancelled its tasks. And a worker's `leave` did not wait for its join.

**The fix.** Once `close()` has begun, every other call raises `RuntimeError`, so all that was accepted is flushed. `Work.close()` makes its workers leave, and a worker that has left ends its loop without an error.
`leave` waits for a commit that is under way.

**The tests** are `test_a_client_that_is_closing_takes_no_record…`, `test_another_thread_can_close_a_worker…`, `test_a_worker_whose_client_is_closed_as_it_joins…` and `test_a_loop_that_waits_ends…`. All fail without the fix.

**The cost.** During an outage, closing from another thread or task can wait for that commit's patience.

## From a signal's handler

A tester then called `close()` in a handler. It hung in 6 of 120 runs, and since this fix in 12 of 30 if a future's callback appended: the event loop waited for a lock of the interrupted thread.
And during another `close()` it returned at once, so that the handler's `sys.exit(0)` dropped the queued records in silence.

Now the loop takes none of the client's own locks, and callers wait for it on a `SimpleQueue`. The loop runs the closing itself, and every `close()` waits for that, as does the program's exit.
The tests are `test_a_signals_handler_can_close_the_client_anywhere…` and `test_a_signal_during_the_closing_loses_no_record`.

**The cost.** Ctrl-C no longer cancels the flush of `close()`: the exit waits for it, until a second Ctrl-C. A callback's `append` does not wait for room in the buffer.

## What is left

A handler's `close()` still hangs if it has interrupted a method of an unsettled future from `append`, which holds the standard library's lock of that future, or holds a lock that a callback takes.
Settling a future without its lock would need the private parts of `Future`, and was not tried. `test_a_signals_handler_can_close_the_client_inside_a_method_of_a_future` is expected to fail.
