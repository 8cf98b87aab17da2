# Bug 90: a tail with `last` ended with `trimmed`

**How it showed.** Found by a trial. Of 2,000 tails with `last: 1000` on short streams with a retention of 4 s, 176 had `trimmed` as their only line.

**Cause.** The fixes of [bug 3](bug-03-batch-tail-opens-late.md) and [bug 4](bug-04-long-poll-skips-a-record.md) turn a start into a number before its records are read.
A trim in between refused that number, although the client had never named it. A long-poll that waited for memory got 410 in the same way.

**Fix.** A `Tail` remembers which records were there when it began. Until it has given one, a trim among them moves its start. A trim that takes a later
record is still reported, since the reader has missed that one.

**Tests.** `a_batch_tail_with_last_is_told_of_a_trim_only_if_it_has_missed_a_later_record` and `a_long_poll_that_names_no_record_is_not_refused_for_a_trim_while_it_waits_for_memory`.

**Cost.** 16 bytes for each reader. A stream's first records may begin after the start that its [empty line](bug-83-last-resolved-again.md) gave.

**A trial's attempt.** The first case gave no `trimmed` in 2,000 tails. Beyond that the change was only read.
