# Bug 429: `last=N` still got a 410 that pointed past the last records

**How it showed.** An independent test of the fixes found two cases that the fix of [bug 346](bug-346-skipped-numbers-counted-as-records.md) had missed: a stream just restored by prefix, and one that begins with a skip.

**The causes.** The owner stepped back only over the skips in the runs. And if its last attempt met a loss too, it answered with the first attempt's.

**The fix.** It steps back over the skips in memory first, and answers with the last attempt's loss.

**The cost.** Each read with `last=N` makes a few more comparisons.

**Forks and live reads** fix their start at the relay, and still counted skipped numbers. The relay now steps back through a fork's inherited records too. A tail of a stream that has skipped asks its owner for the start, with one more read of one record.
`a_read_of_a_forks_last_records_finds_those_that_it_inherits_before_a_skip` and `a_tail_of_the_last_records_begins_before_the_skips_among_them` show those.

**The test** is `the_last_records_of_a_stream_that_begins_with_a_skip_are_the_same_from_memory_and_runs`. The finder's script still counts one harm: a read of more records than the stream has gets the 410 for the skip at its start, which now points to the first record.

**A later independent check.** After two resumes, trimming to the last N records was right for 160 streams, forks and restored copies, with records in every combination of the three spans. The finder's script shows only the admitted 410.
