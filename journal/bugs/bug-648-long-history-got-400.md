# Bug 648: a long thread's history got 400

Found in the review of `d26fb34c`.

**How it showed.** Beyond about 100 MB of checkpoints, a thread's history could not be listed.

**Cause.** Each page asked for four times as many records. Pages end at their bytes, so the limit grew until the node refused it.

**Fix.** Pages grow three times, and no further.

**Cost.** None.

**Test.** `test_a_history_of_any_number_of_pages_can_be_read`.
