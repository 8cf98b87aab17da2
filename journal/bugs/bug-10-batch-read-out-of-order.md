# Bug 10: a batch's read overtook its changes

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** `[append, read]` gave the read without the append, as `up_to_date`. While the WAL pushed back, `[delete, read]` gave the
deleted records.

**Cause.** The owner hid records that were not yet durable from every read, and the relay let every read overtake a deferred or held change.

**Fix.** A read or inspection of a stream that its batch also changes is an ordered call. The relay treats it as it does a change: it is not sent
ahead of an earlier call, nor again behind a later change. If the owner refuses an earlier call, the read's answer is dropped, and both are sent again.
`TrafficClass::is_ordered` tells the owner, which answers
with the WAL's batch instead of hiding records, and turns the read away wherever it would turn a change away.

Waiting for each answer before sending the next item would have been simpler, but costs a WAL write for each alternation.

**Tests.** `a_batchs_reads_see_the_changes_before_them_and_none_of_those_after` and `a_batchs_read_does_not_overtake_a_change_that_waits_for_the_wal`.

**Cost.** The protocol between nodes has a new version. Such a read takes as long as an append. One that could only be repeated behind a later
change gets `overloaded` or `unavailable`, and a change with a read behind it is in doubt when its link breaks, as one with a change behind it is.

**Attempts to break it.** Four more tests in `in_doubt_writes.rs` put ordered reads among changes that a crash has stored or lost, delete a read's run under it,
and alternate appends and reads through backpressure, moves, splits and a crash. No read was out of place in 100 runs of each.
