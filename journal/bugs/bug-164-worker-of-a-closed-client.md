# Bug 164: an asyncio worker went on after its client was closed

**How it showed.** Found by a trial, which attacked the fix of [bug 149](bug-149-closed-worker-went-on.md). After `await client.aclose()`, the loop was given 195 more changes, whose streams another worker had by then.
And closing a worker from another task, while its loop waited, raised before the worker had left.

**The cause.** Only a commit noticed that the worker had left, and none was due.

**The fix.** A worker that has left gives no further change, and its loop ends. `aclose()` makes it leave first, and leaves a loop that is waiting to end at the feed's next line.

**The tests** are `test_a_worker_whose_client_is_closed_is_given_no_further_change` and `test_another_task_can_close_a_worker_that_waits`. Both fail without the fix. The trial's case now passes.

**The cost.** None.
