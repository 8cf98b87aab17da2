# Bug 66: a salvage held up sound streams, and kept a deleted name

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** With one run object that always answered 500, `accept-loss` on its 16 shards refused appends to sound streams for minutes.
And a deleted source whose fork reference was in a lost row answered 410, and 409 to a PUT, for ever.

**The causes.** A shard is read-only during its salvage, which retried a read for a minute, six shards at a time. Before it began, it also waited for
its turn among staggered compactions, and behind those that were retrying the same object. Only the drop of its last reference completes a soft deletion, and this source had none to drop.

**The fix.** A salvage is given up, with nothing lost, once one of its objects has failed for 5 s. That time is counted for the object, so the
salvages that queue behind it end at once. Salvages are not staggered, and queue behind no other compaction. A soft-deleted stream without references becomes a tombstone, so a
second `accept-loss` also frees a name that an earlier salvage left blocked.

**What failed.** That alone still took 15 s: each of the salvage's two handoffs waited 5 s for the failing object's filter. An adoption now stops
waiting for filters after one has failed for 1 s, which shortens any failover of such a shard too. We did not count an object that answers 500 as lost.
A part of the store that is down looks the same, and the salvage would destroy sound data. To give such an object up, delete it.

**The tests** are `salvages_that_wait_for_one_failing_object_refuse_no_append_to_a_sound_stream` and
`a_deleted_source_whose_only_fork_ref_is_lost_frees_its_name`. An older test demanded that the shard was still read-only after 10 s, which was the bug,
so that one assertion is gone.

**The cost.** An outage of the store of over 5 s now ends a salvage, and the operator has to ask again.

**Attempts to break it.** The original scripts find no harm. An object that never answers, instead of failing, refuses no append either:
`a_salvage_whose_object_never_answers_refuses_no_append_to_a_sound_stream`. The removed assertion was checked: it held only while a salvage lasted longer than
it takes to report a failing request, which is the bug. The test still demands that report, the salvage's own, and that nothing is lost.
