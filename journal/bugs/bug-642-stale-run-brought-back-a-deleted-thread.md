# Bug 642: a stale run brought back a deleted thread

Found in the review of `d26fb34c`.

**How it showed.** A run that had loaded a thread before its deletion stored the old conversation in the new thread of that ID.

**Cause.** The only condition was the count of records, and the name's last deletion was looked up at the first write.

**Fix.** A run's writes have its claim, which holds in no later stream of the name. `update_state` names the latest checkpoint that it has seen, and appends at an offset.

**Cost.** None beyond the claim's.

**Test.** `test_a_run_does_not_bring_back_a_thread_that_was_deleted_and_begun_anew`.
