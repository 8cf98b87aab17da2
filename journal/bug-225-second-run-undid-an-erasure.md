# Bug 225: the second run of a restore brought back a stream that had been erased since the first

**How it showed.** Found by a tester, with no fault. `restore --prefix` restored one stream and failed for another, and said that a second run tries only those. The first stream was erased, and the second run restored it again.

**The cause.** Only the restored stream itself, by its producer, showed that it had been restored.

**The fix.** A run that ends with failures adds its *remainder* to the note: the streams that it has failed for or skipped. Later runs leave its other streams alone, even if they are gone.

**The test** is `the_run_after_a_failure_brings_back_no_stream_that_was_restored_and_then_erased`, which fails without the fix.

**The cost.** Notes have version 3. Earlier ones are still read, and an earlier release refuses one with a remainder. While a restore is unfinished, a stream that it has restored and that is deleted by mistake comes back only with `--as`, or once the note is removed.

## What is left

There is no remainder after a run that is killed, that leaves over 1,000 streams, or whose token may not read its note. That would take a note that grows with the restore.
Nor is one kept once only skipped streams remain. Such a note can stay for good, and would keep a plain restore of that backup from ever bringing back a deleted stream.
`the_run_after_a_skip_brings_back_no_stream_that_was_restored_and_then_erased` is expected to fail.
