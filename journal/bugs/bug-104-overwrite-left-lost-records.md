# Bug 104: `restore --prefix --overwrite` left lost records lost

**How it showed.** Found by a trial. A stream was restored from a backup, and later lost its records to damage. A second `--overwrite` from that backup said
"restored before", and exited with 0.

**The cause.** The fix of [bug 19](bug-19-prefix-restore.md) compared only a stream's first and next number and its closing, and a salvage can leave all three as they were.

**The fix** is that of [bug 92](bug-92-second-overwrite.md): a new `--overwrite` compares nothing, and replaces every stream.

**The test** is the end of `a_live_stream_is_replaced_only_on_request_even_if_it_is_empty`, where a stream that looks unchanged is replaced too.
It was seen to fail, with "restored before", when the restore's ID was left out of the producer's. The trial's script finds no harm.

**A later attempt by a trial.** After a plain run that skipped streams, the first `--overwrite` leaves a restored stream that has been spoiled since, and says
so. The second restores it. That is the cost of the fix of bug 92.
