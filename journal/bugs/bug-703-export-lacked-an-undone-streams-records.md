# Bug 703: an export lacked an undone stream's records

**Found by** a tester of the tools.

**How it showed.** Streams got a last record and were deleted while an export ran. After the undo, the files had only that last record of up to 73 of 1,500 live streams.

**Cause.** A feed that catches up leaves out the records of a stream that has been deleted meanwhile. Its next poll is not filtered, and gave the last record. The export keeps one end for each stream, so it took the others for repeats when they came.

**Fix.** A change without its records marks the stream as *withheld*. The export writes no later record of it, unless the stream exists and it can first read the ones between. So each stream's rows stay in order.

Reading every gap would need no mark. But a directory of 0.1.0 knows the ends of only its latest streams, and would get the others' records twice.

**Cost.** None.

**Test.** `the_records_that_a_deletion_has_kept_out_of_the_feed_are_no_repeats_once_it_is_undone`.
