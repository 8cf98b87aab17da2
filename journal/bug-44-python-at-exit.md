# Bug 44: Python dropped queued records at exit

**How it showed.** A program that ended without `close()` stored nothing if its URL had a host name, or its token came from a function.

**Cause.** Both need asyncio's executor, which Python shuts down before it runs `atexit`.

**Fix.** The plain client's loop uses a thread for each such call, or its own if Python starts no more. Closing earlier, before the executors, would
take the client from threads that outlive the main one. A flush that fails at exit prints its error. The status stays 0, since a library could change
it only by skipping the other handlers.

**Test.** `test_queued_records_are_stored_at_exit_with_a_host_name_and_a_token_function`.

**Cost.** A thread is started for each lookup of a name, and for each token.
