# Bug 225: the second run of a restore brings back a stream that has been erased since the first (open)

**How it showed.** Found by a tester, with no fault. `restore --prefix` restored one stream and failed for another, and said that a second run tries only those. The first stream was erased, and the second run restored it again.

**The cause.** Only the restored stream itself, by its producer, showed that it had been restored.

**What failed.** A run that ended with failures listed the streams that it had left in its note, and later runs touched no others. That passed the tester's script, but a second tester broke it.
A backup that spans a restore can have the list without the streams. In a cluster restored from that, the next run called 18 to 24 of 40 missing streams restored, and succeeded.
It also did nothing after a kill, for skipped streams, or if a narrower run came in between. Missing streams are worse than the bug, so it was undone. The command no longer says that it tries only the failed streams.

A fix must tell a name that has been deleted since the first run from one that was never restored. A look-up of a name without a stream does not say that, so it takes a change of the protocol, which was not tried.

**The tests** are `the_run_after_a_failure_brings_back_no_stream_that_was_restored_and_then_erased` and `the_run_after_a_skip_brings_back_no_stream_that_was_restored_and_then_erased`. Both are expected to fail.
