# Bug 644: a busy saver forgot who was stale

Found in the review of `d26fb34c`.

**How it showed.** After 100,000 other loads, a stale run replaced another's turn, and a healthy run was called stale.

**Cause.** The saver kept its writers in a bounded table, and evicted those of running runs.

**Fix.** The table is gone. A run's claim lives in the run's own config, and a load leaves nothing in the saver.

**Cost.** None.

**Test.** `test_a_saver_keeps_nothing_of_a_run` shows that there is no table. No test makes 100,000 loads, which take minutes.
