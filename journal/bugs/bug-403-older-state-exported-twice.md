# Bug 403: an export with an older state wrote records twice

**Found by** an independent test of the clients.

**How it showed.** The state was put back from a copy that was one export old. The next export repeated a file's records, and exited with 0.

**Cause.** An export went on behind any file that its state did not count.

**Fix.** It refuses such a directory or bucket.

**Cost.** Without the latest state, the export must begin again in another place.

**Test.** `an_export_refuses_a_state_that_is_older_than_its_files`, which fails without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. The script shows no harm. Exports that were killed 16 times were never wrongly refused.
