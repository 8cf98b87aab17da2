# Bug 298: running tails skipped records after a restore

**Found by** the review of `72a49042`.

**How it showed.** A tail had read beyond a backup. The cluster was restored, and the stream grew past the tail's position. The tail went on there without an error, and missed the records in between.

**Cause.** All three clients resumed by a number, and compared only the stream's ID, which a restore keeps.

**Fix.** They resume by the last delivery's offset, which a restored cluster refuses if it lies after the backup. The tail then ends with `not_found`, as it does when its stream is replaced.

**Test.** `a_running_tail_does_not_go_on_among_a_restored_clusters_other_records`.

TypeScript's and Python's tails resume with the `next_offset` of their last page. The test is the shared case "a tail resumes by its offset, which a restored cluster can refuse".

**An independent trial** of the first fix. The script shows no harm. TypeScript's and Python's tails repeated and missed nothing through kills, pauses and cut connections.
