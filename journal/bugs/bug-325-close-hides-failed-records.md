# Bug 325: Python's `close()` hides the failed records of an interrupted `append_all`

**Found by** the review of `72a49042`.

**How it showed.** SIGTERM arrived during an `append_all`, or its task was cancelled, while the node was down. `close()` succeeded, and the program exited with 0 without its records.

**The cause.** A sequence's failure was left to its `append_all`, though nobody might be waiting there any more.

**The fix.** Every failure is noted as unreported until it is raised on the caller's own thread. `flush` had a smaller gap of the same kind: it counted a failure as raised on the event loop, even if a signal's handler had taken its caller away.

**Its cost.** None.

**The test** is `test_closing_raises_the_failure_of_an_append_all_that_was_interrupted`, with its twin for a cancellation.
The review's script `python_close_hides_failed_records_of_append_all.py` now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
