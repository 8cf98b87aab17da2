# Bug 827: a thread expired under its run

**Found by** a tester of the clients.

**How it showed.** With `ttl`, a run that stored nothing for that long raised `StaleWorkerError`, and the thread's history was gone.

**Cause.** Only reads and writes renewed the thread's stream.

**Fix.** A run reads its thread four times in each TTL, until LangGraph's loop exits.

**Cost.** Those reads. The saver finds that loop on the stack, since LangGraph tells it of no end.

**Test.** `test_a_thread_expires_only_after_its_run_however_long_a_step_takes`.
