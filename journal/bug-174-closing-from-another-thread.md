# Bug 174: closing a Python client or worker that another thread was using

**How it showed.** Found by a tester, who attacked the fix of [bug 164](bug-164-worker-of-a-closed-client.md). `Work.close()` raised while another thread's loop waited, and the worker went on.
`Freshet.close()` beside a thread that appended left futures that never settled. With asyncio, closing the client ended a waiting loop with httpx's `RuntimeError`, and a worker that was joining stayed a member for its lease.

**The cause.** `Work.close()` only closed generators. The event loop accepted work after it had cancelled its tasks. And a worker's `leave` did not wait for its join.

**The fix.** Once `close()` has begun, every other call raises `RuntimeError`, so all that was accepted is flushed. `Work.close()` makes its workers leave, and a worker that has left ends its loop without an error.
`leave` waits for a commit that is under way.

**The tests** are `test_a_client_that_is_closing_takes_no_record…`, `test_another_thread_can_close_a_worker…`, `test_a_worker_whose_client_is_closed_as_it_joins…` and `test_a_loop_that_waits_ends…`. All fail without the fix.

**The cost.** During an outage, closing from another thread or task can wait for that commit's patience.
