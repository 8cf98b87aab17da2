# Bug 712: the new check of late changes let five kinds through, and refused three others

**Found by:** a tester of [that check](../decisions/late-changes.md), on real nodes, before its release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A producer's late second append trimmed or closed a stream that was created after it arrived. | A counter above 0 was taken for a guard. But the first append only adds, and so leads the way into the later stream. | No counter exempts an append. | `a_producers_late_trim_does_not_follow_its_first_append_into_a_later_stream` |
| A late append replaced such a stream's metadata. | The rule did not look at annotations. | It does. | The model |
| A late `PUT` brought a deleted subscription back. | Its task made the call without the arrival. | It has the arrival. | `a_late_request_brings_no_deleted_subscription_back` |
| The late first step of a planned erasure made a restore leave out later streams. | It was exempt like the steps that name their streams, but it logs a whole scope. | It checks the scope's first page. | `the_late_first_step_of_a_planned_erasure_logs_no_scope_with_a_later_stream` |
| A deletion in a change's first 250 ms was forgiven, however late the change turned. | The relay gave any such change the present logical time. | It does so only for 10 ms. | `what_happens_just_after_its_arrival_counts_against_a_change_that_turns_late` |
| A batch's close was refused for its own create, after a handoff or a failover. | Only the old owner knew whose the creation was. | The stream's ID shows it. | `a_batch_closes_the_stream_that_it_has_created_through_a_failover` |
| A change could be refused for a creation well before it, whose owner had then frozen. This was only a lead, which the tester did not keep as a find. | The relay went by its idle link alone. | It takes the heartbeat too. | `a_creation_just_before_its_owner_froze_does_not_count_against_a_later_change`, which passes without the fix too |
| Eight batches of 5,000 deletions and creates were refused for their own deletions. | The owner remembered 16,384 events. | It remembers about 130,000 for each GiB. | None: only the tester's script |

**Cost.** The events take up to a hundredth of `--memory`, which no pool is charged. A producer's late close is refused if its own first append has created the stream meanwhile, over another connection.

The tester also showed that a request is dated by the end of its head, where the manual said its first byte. That is [bug 781](bug-781-head-in-pieces-was-dated-by-its-end.md).
