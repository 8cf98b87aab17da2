# Bug 174: closing a Python client or worker that another thread was using

**How it showed.** Found by a trial, which attacked the fix of [bug 164](bug-164-worker-of-a-closed-client.md). `Work.close()` raised while another thread's loop waited, and the worker went on.
`Freshet.close()` beside a thread that appended left futures that never settled. With asyncio, closing the client ended a waiting loop with httpx's `RuntimeError`, and a worker that was joining stayed a member for its lease.

**The cause.** `Work.close()` only closed generators. The event loop accepted work after it had cancelled its tasks. And a worker's `leave` did not wait for its join.

**The fix.** Once `close()` has begun, every other call raises `RuntimeError`, so all that was accepted is flushed. `Work.close()` makes its workers leave, and a worker that has left ends its loop without an error.
`leave` waits for a commit that is under way.

**The tests** are `test_a_client_that_is_closing_takes_no_record…`, `test_another_thread_can_close_a_worker…`, `test_a_worker_whose_client_is_closed_as_it_joins…` and `test_a_loop_that_waits_ends…`. All fail without the fix.

**The cost.** During an outage, closing from another thread or task can wait for that commit's patience.

## From a signal's handler

A trial then called `close()` in a handler. It hung in 6 of 120 runs, and since this fix in 12 of 30 if a future's callback appended: the event loop waited for a lock of the interrupted thread.
And during another `close()` it returned at once, so that the handler's `sys.exit(0)` dropped the queued records in silence.

Now the loop takes none of the client's own locks, and callers wait for it on a `SimpleQueue`. The loop runs the closing itself, and every `close()` waits for that, as does the program's exit.
The tests are `test_a_signals_handler_can_close_the_client_anywhere…` and `test_a_signal_during_the_closing_loses_no_record`.

**The cost.** Ctrl-C no longer cancels the flush of `close()`: the exit waits for it, until a second Ctrl-C. A callback's `append` does not wait for room in the buffer.

## Inside a method of a future

A handler's `close()` also hung if the signal came while a method of an unsettled future held that future's lock. So did the exit after a handler's `sys.exit()`, which can leave the lock held for good.
Now `close()` lends that lock to the loop, by waiting on its condition. That happens only if the closing thread holds it, which was a certain deadlock.
The tests are `test_a_signals_handler_can_close_the_client_inside_a_method_of_a_future` and `test_an_exit_that_leaves_a_future_locked…`.

**The cost.** It uses `Future._condition`, which is not public, and `close()` wakes every 5 ms.

## What that left

A stand-in for a handler was run at each call and return inside `done`, `result`, `add_done_callback` and `concurrent.futures.wait`. It closed the client, exited, or did both.
Before, 111 of 282 runs hung with records unstored. Now 22 do, all inside `wait`, whose waiter has a lock of its own. In 23 more, all records are stored, but a handler that returns leaves `result` or `wait` waiting for a wake-up that has passed.

`close()` also still hangs if the interrupted code holds a lock that a callback takes. Settling futures on a second thread would get the records stored in every case. It was not built: `close()` would need a time limit
for that thread, which cannot tell a slow callback from a deadlock. `test_a_signals_handler_can_close_the_client_under_a_lock_that_a_callback_takes` was expected to fail.

## A second thread

It is built now. The event loop hands each outcome to a thread that settles the futures, so it takes no lock of a future, a waiter or a callback, and `close()` stores everything before it waits for that thread.
The lending of locks is deleted, and with it the use of `Future._condition` and the lost wake-ups.

**The cost.** The time limit cannot tell a slow callback from a deadlock, but now only callbacks depend on it, and no record. It holds only on the main thread, since no other runs handlers. `flush()` and `close()` stop waiting
after a second without progress, and the exit after ten. `append` waits while 100,000 futures are unsettled behind slow callbacks. We considered looking for a handler on the stack in place of the limit, but a handler that deletes its arguments cannot be found.

**The tests** are the one above, `test_a_signals_handler_can_close_the_client_inside_a_wait_for_futures` and `test_the_exit_waits_for_a_slow_callback`.

**An independent check.** SIGTERM came at a random moment to 120 programs that append under a lock which their slow callbacks take, and whose handler closes the client. All ended, with every record stored.
