# Bug 160: a tail's `last` was counted wrongly across a step of the time

Found in a check of the second fix of [bug 83](bug-83-last-resolved-again.md) under wrong clocks. Nodes whose own clocks differ do agree on `Freshet-As-Of`, since it is in the cluster's time:
`a_tail_resumes_as_of_its_beginning_whatever_the_nodes_clocks_show`.

**How it showed.** A tail with `last: 1` began, the cluster's time stepped back, and the stream got a new owner. Two records were appended, and the tail was resumed with its `Freshet-As-Of`. It skipped the first of them.
It also did after a step forward that its node had made, and the owner had not.

**Cause.** A start that is found late is counted back from the first record whose timestamp is that time or later. In both cases, later records had earlier timestamps.

**Fix.** A tail's beginning is a [`Moment`](../../crates/core/src/cluster/time.rs): a time, and the last step that its node had made. The header and the read that counts the start carry both. The owner refuses that read with
`time_stepped` if its own last step is another, or if the tail began in the 10 s that nodes have to make it. It compares with its own clock, so this needs no database.

**Tests.** `a_resumed_tail_skips_nothing_though_the_clusters_time_has_stepped_back` and `a_resumed_tail_skips_nothing_though_its_owner_was_late_for_a_step_of_the_time`. Both skip a record without the owner's check.

**Cost.** Around a step, such a stream's tail ends with an error, even where its start would have been right. The peer protocol has a new version, and after a cluster's first step the header is no plain time.

**What was considered.** A record from before a step back and one from after it can have the same timestamp, so the right start cannot always be found. Beginning early enough would skip nothing,
but give more than `last` asks for, and needs a history of the steps. Timestamps could stand still after a step back, but TTLs count from them, and a time that was a year ahead would stop those for a year.

## Attempts to break it

A trial found two more ways.

**Old records after a step back.** The clocks went back an hour, and 15 s later a tail with `last: 0` began while its owner was paused. It got all 50 old records, whose timestamps lay ahead.
The owner now also refuses if the stream's last change is over 5 s ahead of its own time: `a_resumed_tail_takes_no_record_from_before_a_step_back_for_a_new_one`.
So a start that is counted late fails on such a stream for as long as the step was large.

**A late owner that dies.** An owner could not read the store's clock, and stamped with the old time for 14 s after a step forward. Only its own step would have recorded that, and it was killed first. The resumed tail skipped two records.
Now a heartbeat names its node's last step. If that is not the cluster's, the node's recovery records a step of no length after the fences, before any shard has a new owner:
`a_resumed_tail_skips_nothing_though_its_owner_died_without_making_a_step_of_the_time`. It costs heartbeat version 10, and one command in such a recovery.
A recoverer that is late itself leaves that to its own step, and a late owner's handoff does not wait for its step. Neither was tested.

**Old records once the time had made up for the step.** A tail that began after a step back, and had its start counted only when the time had passed the old records again, got those too.
A node now remembers the time that it has stepped back from. It refuses if the tail began before that time, and the stream's last change is no earlier than that beginning.
`a_resumed_tail_gives_no_old_records_once_the_time_has_made_up_for_a_step_back` failed before. The cost is that such a start is refused even if all of the stream's records are from after the step.

## An owner that had started since the step

Such an owner did not know that time, and still gave the old records. The time is now part of the `TimeSetting`, so every owner has it, after a rebuild or a restore too. A node that makes the step late extends it, and so does the recovery of one that never made it.
`a_resumed_tail_gets_no_old_records_from_an_owner_that_has_started_since_a_step_back` was expected to fail, and passes. The setting has version 2, and backups have version 6.

The cost is that a new owner refuses such a start as the old one did, even if the records in question are new. `a_resumed_tail_skips_nothing_though_the_clusters_time_has_stepped_back` demanded that it serve them.
It now demands `time_stepped` there, and the right start for a tail that begins once the time has made up for the step. To tell old records from new ones, each would have to name its step, which was not built.
