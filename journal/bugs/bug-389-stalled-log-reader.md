# Bug 389: a node froze when the reader of its log stalled

**How it showed.** Found by the review of `72a49042`. With its standard error a full pipe, a node answered neither its clients nor `/health`, and ignored SIGTERM.

**The cause.** Each line was written by the thread that logged it, so the request threads blocked one after another.

**The fix.** A node's lines go into a queue of 1 MiB, which one thread writes. Beyond that they are dropped, and the count is logged once there is room.
The last error and a panic take the same way, and wait for at most 2 s, since the usual panic hook would block too. Commands still write their lines themselves.
`tracing-appender` was not taken: it bounds lines and not bytes, and can be flushed only by dropping its guard, which a panic that aborts never does.

**The tests** are in `testing/e2e/tests/serve/stalled_log.rs`, and fail without the fix. The review's script `stalled_log_reader_freezes_the_node.py` finds no harm.

**The cost.** One thread. A node that is killed with SIGKILL loses the lines that are still queued.

**An independent trial** of the first fix. The reproducer passes. With its log on a stalled, closed or non-blocking pipe, or a full device, a node served after 7,000 lines and left within 3 s. A failed start printed its reason 40 times of 40.
