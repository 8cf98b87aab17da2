# Bug 160: a tail's `last` was counted wrongly across a step of the time

Found in a check of the second fix of [bug 83](bug-83-last-resolved-again.md) under wrong clocks. Nodes whose own clocks differ do agree on `Freshet-As-Of`, since it is in the cluster's time:
`a_tail_resumes_as_of_its_beginning_whatever_the_nodes_clocks_show`.

**How it showed.** A tail with `last: 1` began, the cluster's time stepped back, and the stream got a new owner. Two records were appended, and the tail was resumed with its `Freshet-As-Of`. It skipped the first of them.
It also did after a step forward that its node had made, and the owner had not.

**Cause.** A start that is found late is counted back from the first record whose timestamp is that time or later. In both cases, later records had earlier timestamps.

**Fix.** A tail's beginning is a [`Moment`](../crates/core/src/cluster/time.rs): a time, and the last step that its node had made. The header and the read that counts the start carry both. The owner refuses that read with
`time_stepped` if its own last step is another, or if the tail began in the 10 s that nodes have to make it. It compares with its own clock, so this needs no database.

**Tests.** `a_resumed_tail_skips_nothing_though_the_clusters_time_has_stepped_back` and `a_resumed_tail_skips_nothing_though_its_owner_was_late_for_a_step_of_the_time`. Both skip a record without the owner's check.

**Cost.** Around a step, such a stream's tail ends with an error, even where its start would have been right. The peer protocol has a new version, and after a cluster's first step the header is no plain time.

**What was considered.** A record from before a step back and one from after it can have the same timestamp, so the right start cannot always be found. Beginning early enough would skip nothing,
but give more than `last` asks for, and needs a history of the steps. Timestamps could stand still after a step back, but TTLs count from them, and a time that was a year ahead would stop those for a year.
