# Bug 650: a plain saver stalled an asyncio application

Found in the review of `d26fb34c`.

**How it showed.** With 100 runs in one event loop, the application's own `to_thread` calls waited for seconds.

**Cause.** With a `Freshet`, each load and write held a thread of the default executor until it was durable.

**Fix.** `LoopThread.run_from_loop` hands the work to the client's loop, which then wakes the caller's.

**Cost.** None.

**Test.** `test_a_plain_client_needs_no_thread_of_the_applications_loop`.
