# Bug 44: Python dropped queued records at exit

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A program that ended without `close()` stored nothing if its URL had a host name, or its token came from a function.

**Cause.** Both need asyncio's executor, which Python shuts down before it runs `atexit`.

**Fix.** The plain client's loop uses a thread for each such call, or its own if Python starts no more. Closing earlier, before the executors, would
take the client from threads that outlive the main one. A flush that fails at exit prints its error.

**Test.** `test_queued_records_are_stored_at_exit_with_a_host_name_and_a_token_function`.

**Cost.** A thread is started for each lookup of a name, and for each token.

**Attempts to break it.** A program whose flush failed at exit still had status 0. Python ignores what an exit handler raises, but exits with 120 if its last flush of
standard error fails, so the client now makes that fail. No other handler is skipped. A forked child of `multiprocessing` exits with 120 from its last finalizer.
The two tests named `test_a_flush_that_fails_at_exit…` failed before. By hand, Python 3.11, 3.12 and 3.13 gave 120 for a program and for all three kinds of child.
Like `close()`, this counts a failure that the program has seen only through the record's future.
