# Bug 873: a run that failed as it began kept its thread from expiring

**Found by** a tester of the fix of [bug 827](bug-827-thread-expired-under-its-run.md), which caused it. No release has it.

**How it showed.** After resumptions that LangGraph refused, 1 of 20 threads was still there 12 times its TTL later. It expired after `gc.collect()`.

**Cause.** A loop that fails as it is entered never exits, so the renewals ended only once the run was collected. A cycle or a kept exception can put that off for ever.

**Fix.** A run renews its thread only once its loop has been entered.

**Cost.** The saver reads the loop's `status`, which is private to LangGraph. A failed run's idle task stays until the run is collected.

**Test.** `test_a_thread_expires_after_a_run_that_has_failed_as_it_began`.
