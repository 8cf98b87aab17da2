# Each rule, and the test that fails without it

**Status:** in use.

**Problem.** A test that passes says nothing about a rule unless it fails once the rule is gone.

**Method.** Each rule of the design was split into its clauses, and each clause was taken out of the
code by a small mutation. All were run, and in each the test named below failed. It passes
without the mutation, and runs in `scripts/test`. To need only one build, nearly all were compiled
in together, each behind a test of an environment variable.

**What is scripted.** `scripts/mutate` repeats the 33 mutations in [`testing/mutations.toml`](../../testing/mutations.toml),
which are those that bear most directly on P1 to P5. They come from the tables on ownership, the write-ahead log, sealing,
reads, storage and sending again, with the one on heartbeats and two new ones on producers' counters and epochs.
**Every other row is not scripted:** that includes all on clocks, PostgreSQL, marks and restored databases, quarantine
and damaged runs. Those were run by hand, and their functions and tests have the names that they had at `3968155`
or before. The files are those to which the code has since moved. To repeat one, add it to that file.

**Why not just the simulation?** It notices many of these (see `simulation.md`), but some in only 5
seeds of 1,000, and any change to the node sends a seed another way. So tests were written for the purpose,
marked *new*. Most run whole nodes on a paused clock and hold up one call to the store or the database at the
dangerous moment (`crates/node/tests/cluster/faults.rs`). *New* does not mean that no older test would
have noticed: the simulation and the real faults were not run against every mutation.

**A test can stop biting.** Once each fence was sent twice, the second copy hid the mutation of `take`
for `None`. That came to light when 61 rows whose code had changed were run again. The others held.

No mutation showed a rule that the code fails to keep. `node/a.rs` stands for `crates/node/src/a.rs`.

## Clocks

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| No safety rests on a clock: reads | `node/metadata/map_watcher.rs` | `current` returns its own map if SQL has been silent for under 1 s | `no_check_from_before_a_request_counts_however_recent` | new |
| No safety rests on a clock: seals | `node/control/recovery.rs` | Sleep 1 s and read the log again, in place of `fence` | `an_owner_that_has_been_replaced_unawares_answers_nothing` | new |

## Ownership

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| SQL does not grow with streams | `node/owner/jobs/checkpointer.rs` | Propose an empty `Order` for each stream created | `neither_the_database_nor_a_start_grows_with_the_streams` | new |
| Nor does what a node loads at start | `node/supervisor.rs` | `serve_epoch` warms every shard's manifest | `neither_the_database_nor_a_start_grows_with_the_streams` | new |
| One commit at a time | `node/owner/jobs/compaction.rs` | `commit_merge` lets go of the turn's lock before it commits | `a_commit_in_doubt_is_sent_again_and_no_other_is_sent_meanwhile` | new |
| A commit is a compare-and-swap | `meta/database.rs` | `preempted` gives `None` for `Some(0)` | `memory::an_epoch_commits_in_turn_until_it_is_sealed_and_finished` | old |
| The same, on PostgreSQL | `meta/postgres/writes.sql` | `commit` without the line for `commits = _number` | `postgresql::an_epoch_commits_in_turn_until_it_is_sealed_and_finished` | old |
| It is atomic | `meta/postgres/writes.sql` | `commit` reads the epoch without `for update` | `postgresql::a_call_sent_many_times_at_once_takes_effect_once` | old |
| A sealed epoch commits nothing | `meta/database.rs` | `preempted` without `if !row.sealed` | `memory::an_epoch_commits_in_turn_until_it_is_sealed_and_finished` | old |
| The same, on PostgreSQL | `meta/postgres/writes.sql` | `commit` without `or _epoch.sealed` | `postgresql::an_epoch_commits_in_turn_until_it_is_sealed_and_finished` | old |
| A commit in doubt is sent again | `node/metadata/client.rs` | `commit` tries once, and takes no answer for `Done` | `a_commit_in_doubt_is_sent_again_and_no_other_is_sent_meanwhile` | new |
| A split loses nothing | `node/owner/jobs/handoff.rs` | The split adds no rows for the upper half | `both_halves_of_a_split_shard_keep_its_runs` | new |
| SQL is not on an append's path | `node/owner/wal/writer.rs` | Read the ledger before `window.landed` | `without_the_database_an_owner_serves_until_its_memory_is_spent` | new |
| Reads go on without SQL | `node/owner/serve/read_barrier.rs` | The `None` arm waits for the ledger and checks again | `without_the_database_an_owner_serves_until_its_memory_is_spent` | new |
| Then an owner pushes back | `node/owner/wal/buffer.rs` | `is_full` ignores `limit` | `without_the_database_an_owner_serves_until_its_memory_is_spent` | new |
| No lock across a round trip | `meta/postgres/session.rs` | `write` sends `begin` and `commit` by themselves | `a_node_frozen_in_a_commit_stalls_nobody_and_recovers_by_dropping_the_call` | old |
| Nor between two messages | `meta/postgres/session.rs` | Commits go through `query_typed` | `a_node_frozen_in_a_commit_stalls_nobody_and_recovers_by_dropping_the_call` | old |
| No session state | `meta/postgres/session.rs` | `read` uses `query`, which names a statement | `pgbouncer::the_log_has_no_gaps_while_many_append_and_drop` | old |
| A shard leaves only by release or seal | `core/cluster/shard_table.rs` | `assign` also takes owned shards | `a_shard_leaves_its_owner_only_by_release_or_seal_and_a_new_owner_raises_its_epoch` | old |
| The same | `core/cluster/map.rs` | `finish` without `is_live` | `a_shard_leaves_its_owner_only_by_release_or_seal_and_a_new_owner_raises_its_epoch` | old |
| The same, on PostgreSQL | `meta/postgres/writes.sql` | `finish` without `and sealed` | `postgresql::an_epoch_commits_in_turn_until_it_is_sealed_and_finished` | old |
| A release reaches past the last entry | `node/owner/jobs/handoff.rs` | `BatchNo(0)` in place of `log.flush()` | `changes_keep_their_order_while_shards_move` | old |
| Nothing is answered once it is sent | `node/owner/serve/server.rs` | `take_up` serves reads from a holding that is not `open` | `a_release_waits_for_the_last_entry_and_nothing_is_answered_once_it_is_sent` | new |

## The write-ahead log

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| No slot starts past the window | `storage/wal/window.rs` | `has_room` is always true | `no_slot_that_a_sealed_writer_may_start_is_free` | old |
| The whole window is fenced | `storage/wal/seal.rs` | `fence` takes one slot | `no_slot_that_a_sealed_writer_may_start_is_free` | old |
| The window is the epoch's own | `node/control/recovery.rs` | The sealer's setting in place of `member.window` | `a_sealer_fences_the_window_of_the_dead_node_and_not_its_own` | new |
| A slot's bytes never change | `storage/store/retrying/write.rs` | `put` adds a byte when it retries a slot | `the_first_seeds_keep_every_promise` (seed 2) | old |
| "Already exists" may be a fence | `storage/wal/slot.rs` | Any answer to the PUT is `Landed` | `no_slot_that_a_sealed_writer_may_start_is_free` | old |
| Or a torn upload | `storage/wal/slot.rs` | `Landed` in place of `Spoiled` | `a_writer_tells_its_own_earlier_attempt_from_a_torn_one` | old |
| Or a conflict | `storage/wal/slot.rs` | An empty slot, read back, is `Landed` | `a_conflict_that_leaves_a_slot_free_is_no_landing` | new |
| A sealer reads back too | `storage/wal/seal.rs` | `take` gives `Fence` for any answer | `data_that_beats_a_fence_is_recovered_and_fenced_past` | old |
| And tries again after a conflict | `storage/wal/seal.rs` | `take` gives `Fence` for `None` | `a_conflict_that_leaves_a_slot_free_is_no_fence` | new |
| A fence ends the epoch | `node/owner/wal/writer.rs` | `Fenced` does not return | `an_owner_that_has_been_replaced_unawares_answers_nothing` | new |
| Nothing counts beyond a hole | `storage/wal/window.rs` | `landed` covers every earlier batch | `an_object_beyond_a_hole_counts_for_nothing` | old |
| Only the durable is acknowledged | `node/owner/serve/append.rs` | `reply.send` in place of `batch.hold` | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |
| So too duplicates, conflicts, 404s and tail positions | `node/owner/serve/append.rs` | `answer` never waits for a batch | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |
| So too records | `node/owner/serve/read.rs` | `pending` takes in every batch | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |
| So too a new stream | `node/owner/serve/read.rs` | `unsettled` is false | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |
| So too what tails are told | `node/owner/wal/writer.rs` | `tell_followers` when the batch is cut | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |
| So too checkpoints | `node/owner/wal/writer.rs` | `shelve` when the batch is cut | `nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable` | new |

## Sealing

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| A sealed epoch is every node's job | `node/control/failover.rs` | `is_turn` is `sealed_here` alone | `a_seal_is_finished_although_whoever_made_it_is_gone` | new |
| It is assigned nothing | `core/cluster/shard_table.rs` | `assign` accepts sealed heirs | `a_shard_leaves_its_owner_only_by_release_or_seal_and_a_new_owner_raises_its_epoch` | old |
| A verdict counts only through its commit | `node/control/recovery.rs` | On damage, stop the node before `finish` | `the_damage_that_an_overtaken_sealer_sees_counts_for_nothing` | new |
| Only the first such commit counts | `meta/memory.rs` | `finish` accepts an epoch that is gone | `memory::a_call_sent_many_times_at_once_takes_effect_once` | old |
| The final slots stay | `storage/gc.rs` | `kept` is 0 | `the_last_two_windows_of_a_finished_log_stay_for_ever_as_fences` | new |
| Damage is not the end: a lost object | `storage/wal/seal.rs` | `end` ignores the stated `durable` | `a_lost_batch_that_a_later_object_calls_durable_is_damage` | old |
| Nor a bad one | `storage/wal/seal.rs` | `end` passes over `Unreadable` | `no_flipped_bit_in_the_last_object_passes_for_the_end_of_the_log` | old |
| A batch is read from any carrier | `storage/wal/seal.rs` | `batches` takes only each object's last | `a_lost_object_is_read_from_one_that_carries_its_batch` | old |
| Damage stops the shards | `node/control/recovery.rs` | `write` gives `Verdict::Ends` whatever the damage | `a_damaged_log_stops_its_shards_with_a_clear_error` | new |
| A torn upload counts as a fence | `storage/wal/object.rs` | `parse_whole` gives `None` for a short object | `a_writer_tells_its_own_earlier_attempt_from_a_torn_one` | old |

## Reads

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| A read waits for a check | `node/owner/serve/read.rs` | `reply.send` in place of `unconfirmed.push` | `an_owner_that_has_been_replaced_unawares_answers_nothing` | new |
| So does any answer that logs nothing | `node/owner/serve/append.rs` | The same | `an_owner_that_has_been_replaced_unawares_answers_nothing` | new |
| The check begins after the request | `node/metadata/map_watcher.rs` | `begun` in place of `begun + 1` | `no_check_from_before_a_request_counts_however_recent` | new |
| With SQL slow, a batch must land | `node/owner/serve/read_barrier.rs` | `reply.send` in place of `answer_after` | `an_owner_that_has_been_replaced_unawares_answers_nothing` | new |

## Storage

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| Each creation has a new ID | `node/owner/serve/append.rs` | `call` is the default | `each_creation_of_a_name_has_an_id_of_its_own_in_the_keys_of_its_objects` | new |
| It is in objects' keys | `storage/keys.rs` | `stream_object` writes the default ID | `each_creation_of_a_name_has_an_id_of_its_own_in_the_keys_of_its_objects` | new |
| And in ETags | `http/streams/read.rs` | `entity_tag` writes the default ID | `a_stream_that_is_created_again_shares_no_entity_tag_with_the_last` | new |
| Only a merge from the oldest run drops a tombstone | `storage/lsm/compaction/output.rs` | `add` ignores `from_oldest` | `a_tombstone_outlives_a_compaction_that_leaves_out_an_older_run` | new |
| What is referred to stays | `storage/gc.rs` | `orphans` ignores `referred` | `deleted_trimmed_and_expired_records_leave_the_bucket_untouched` | old |
| Also if only another node's shard refers to it | `node/owner/jobs/gc.rs` | `tidy` ignores the ledger's tables | `a_checkpoint_stays_while_a_shard_of_another_node_refers_to_it` | new |
| What a future commit may refer to stays | `storage/gc.rs` | `orphans` ignores the floor | `a_run_stays_while_a_manifest_or_a_future_commit_can_refer_to_it` | new |
| The same, for stream objects | `storage/gc.rs` | `orphaned_stream_objects` ignores the floor | `a_stream_object_stays_while_a_compaction_of_its_owner_can_commit_it` | new |
| The judging snapshot follows the listing | `node/control/sweeper.rs` | `sweep` reads the ledger first | `a_sweep_judges_by_the_database_as_it_is_after_the_listing` | new |
| Slots stay until the seal is finished | `storage/gc.rs` | `judge_slots` takes a sealed epoch for finished | `slots_from_the_trim_point_on_stay_until_the_seal_is_finished` | new |
| A stream object goes after the commit | `node/owner/jobs/compaction.rs` | Delete `retired` before `commit_merge` | `a_stream_object_stays_until_its_removal_is_committed` | new |
| A reader that meets a 404 reloads | `node/owner/shards/owned.rs` | `diagnose` without the arm for `!is_current()` | `a_reader_whose_object_is_deleted_under_it_reads_again` | new |
| A new epoch has a mark | `node/supervisor.rs` | Delete the mark after the store's probe | `a_database_that_has_forgotten_a_join_is_refused` | new |
| An owner marks before it deletes | `node/owner/jobs/gc.rs` | `tidy` without `save_mark` | `a_database_from_an_old_backup_is_refused_and_nothing_is_deleted` | old |
| So does a sweep | `node/control/sweeper.rs` | `sweep` without `save_mark` | `a_database_that_has_forgotten_a_node_whose_marker_was_swept_is_refused` | new |
| A mark has the manifests | `node/owner/shards/markers.rs` | `Manifests` is empty | `a_marker_holds_the_manifests_that_a_lost_database_had` | new |
| A start checks the marks | `node/supervisor.rs` | Without either `check_marks` | `a_database_from_an_old_backup_is_refused_and_nothing_is_deleted` | old |
| So does a seal | `node/control/recovery.rs` | Without `check_marks` | `no_seal_is_finished_on_a_database_that_is_behind` | new |
| So does a sweep | `node/control/sweeper.rs` | `checked_ledger` is given no marks | `no_sweep_is_made_on_a_database_that_is_behind` | new |
| Lost commits are noticed | `storage/markers.rs` | `check` ignores `lost_commits` | `a_database_from_an_old_backup_is_refused_and_nothing_is_deleted` | old |
| So is another cluster | `storage/markers.rs` | `check` ignores `cluster` | `a_bucket_of_another_cluster_is_refused` | old |
| A store must honour conditions | `node/supervisor.rs` | Never pull the brake for `Unconditional` | `a_store_that_ignores_conditions_is_refused` | new |

## Safeguards from `holes-in-the-design.md`

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| Each upload attempt has its own key | `storage/store/retrying/write.rs` | `upload` mints once, and deletes nothing | `no_upload_that_was_given_up_on_can_land_on_a_committed_object` | new |
| A sealer's checkpoint is the dead epoch's | `storage/object_ids.rs` | `on_behalf_of` names epoch 0 | `the_checkpoint_of_a_sealer_stays_exactly_until_the_seal_is_finished` | new |
| The length has its own checksum | `storage/wal/object.rs` | Compare the length before `frame::read` | `no_flipped_bit_in_the_last_object_passes_for_the_end_of_the_log` | old |
| A mark before a shard is served | `node/owner/jobs/adopter.rs` | `adopt` without `save_mark` | `a_database_that_has_forgotten_a_handoff_is_refused` | new |
| And a check | `node/owner/jobs/adopter.rs` | `adopt` without `check_marks` | `no_shard_is_adopted_from_a_database_that_is_behind` | new |
| Marks for other nodes' commits | `node/metadata/rollback_check.rs` | `vouch` returns at once | `a_database_that_has_forgotten_a_commit_on_which_another_node_deleted_is_refused` | new |
| Marks know a log that grew back | `storage/markers.rs` | `check_fingerprint` always passes | `a_restored_command_log_that_grows_back_is_still_refused` (4 of 900 seeds, first 219), and `a_database_that_has_forgotten_a_join_is_refused_though_its_log_has_grown_back` | old |
| Two windows are kept | `storage/gc.rs` | `kept` is one window | `the_last_two_windows_of_a_finished_log_stay_for_ever_as_fences` | new |
| They are emptied | `storage/gc.rs` | Nothing is added to `empty` | `the_last_two_windows_of_a_finished_log_stay_for_ever_as_fences` | new |
| Tables in checkpoints are rewritten in time | `storage/lsm/compaction/tiers.rs` | `pins_others` is false | `deleted_trimmed_and_expired_records_leave_the_bucket_untouched` | old |
| Only the log expires a stream | `storage/lsm/compaction/output.rs` | `add` returns early for a stream that has lapsed | `deleted_trimmed_and_expired_records_leave_the_bucket_untouched` | old |
| An answer waits for the open batch | `node/owner/serve/append.rs` | `answer` waits only until `stream.changed` is durable | `a_batch_from_before_a_request_confirms_nothing_however_late_it_is_heard_to_land` | new |
| Duplicates come before closing | `core/stream/rules.rs` | `append` refuses any stamp first if closed | `a_refused_append_uses_up_no_counter_and_a_stored_one_is_never_refused` | old |
| Peers probe for a stalled node | `node/control/store_probe.rs` | `well` is false | `an_owner_that_cannot_reach_the_store_loses_its_shards_to_an_idle_peer` | new |
| Of a broken pair, the younger goes | `core/cluster/failure_detector.rs` | `>=` in `blame` | `of_one_broken_pair_the_younger_goes_and_cannot_come_back_for_the_other` | old |
| Doubts count in the blame | `core/cluster/failure_detector.rs` | `doubted` is empty | `a_node_that_is_cut_from_its_peers_takes_none_of_them_with_it` (34 of 200 seeds) | new |
| An heir checks that its handoff is still in the log | `node/metadata/map_watcher.rs` | `map_of` without `check_history` | `a_new_owner_that_hears_no_more_of_the_log_learns_from_a_snapshot_that_its_handoff_is_lost` | new |
| A log with no news is still compared | `node/metadata/map_watcher.rs` | `apply` gives `Ok` if `end == known.position` | `a_log_that_brings_no_news_is_refused_if_it_is_another` | new |
| News is compared before it is believed | `node/metadata/map_watcher.rs` | `apply` without `check_history` at `end` | `the_news_of_another_log_never_reaches_the_map` | new |
| A snapshot must continue the node's map | `node/metadata/map_watcher.rs` | `apply` without `check_history` at `known.position` | `a_running_node_refuses_the_snapshot_of_another_log` | new |
| A peer's map must continue the node's own | `node/metadata/map_watcher.rs` | `adopt` compares only positions | `a_new_owner_whose_handoff_is_lost_is_not_put_at_ease_by_the_map_of_a_peer` | new |
| An adoption ends on the log on which it began | `node/owner/jobs/adopter.rs` | Always `is_sound` | `an_adoption_is_given_up_if_the_map_leaps_further_than_its_fingerprints_reach` | new |
| A recovery commits only to the row that it read | `meta/database.rs` | `EpochRow::preempted` never gives `Behind` | `a_recovery_is_not_committed_to_a_database_that_has_lost_the_last_checkpoint` | new |
| Rival recoveries leave different logs | `node/control/recovery.rs` | `nonce` is 0 | `a_recovery_that_lands_late_in_a_restored_log_does_not_pass_for_the_one_that_won` | new |
| No snapshot of another log is kept | `meta/memory.rs` | `is_of_this_log` for any fingerprint | `memory::catching_up_gives_the_commands_or_a_snapshot_and_the_rest` | old |
| The same, on SQLite | `meta/sqlite/mod.rs` | `save_snapshot` for any fingerprint | `sqlite::catching_up_gives_the_commands_or_a_snapshot_and_the_rest` | old |
| The same, on PostgreSQL | `meta/postgres/writes.sql` | `save_snapshot` for any fingerprint | `postgresql::catching_up_gives_the_commands_or_a_snapshot_and_the_rest` | old |
| A backlog is worked off before a shard is closed | `node/owner/jobs/handoff.rs` | One checkpoint, and no loop | `a_shard_that_is_to_move_is_served_while_the_backlog_of_an_outage_is_worked_off` | new |
| Probation | `node/supervisor.rs` | `probation` is zero | `a_node_that_was_sealed_gets_no_shards_during_its_probation` | new |
| Peers are asked for the map | `node/relay/maintenance.rs` | Never `ask_for_map` | `a_node_that_cannot_hear_the_database_relays_by_the_map_of_its_peers` | new |

## Safeguards from `sending-again.md`

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| No change is repeated across a deletion | `core/stream/rules.rs` | `decide` ignores `first_sent` | `a_change_sent_again_never_reaches_a_later_stream_even_if_the_tombstone_is_gone` | old |
| Even once the tombstone is gone | `storage/lsm/compaction/output.rs` | `forgotten` is not raised | `an_append_sent_again_misses_a_later_stream_after_a_compaction_has_dropped_the_tombstone` | new |
| A create knows its own work | `core/stream/rules.rs` | Without the arm for `context.call` | `a_create_that_is_sent_again_knows_its_own_stream` | new |
| A plain append is never stored twice | `node/relay/calls/held.rs` | `take_back` takes every call for repeatable | `appends_in_flight_at_a_crash_succeed_once_and_in_order` | new |
| Not if its owner's log is collected | `node/relay/calls/in_doubt.rs` | Absent, however little was read | `a_log_that_has_been_collected_does_not_show_that_an_append_was_not_in_it` | new |
| Nor if its owner lives on | `node/relay/calls/held.rs` | Absent, in place of unknown | `an_append_is_not_sent_again_to_an_owner_that_lives_on` | new |
| Nor is it sent again out of order | `node/relay/calls/in_doubt.rs` | `overtaken` is false | `an_append_that_was_refused_unheard_does_not_come_in_behind_a_later_change` | new |
| Nor behind a deletion | `node/relay/calls/in_doubt.rs` | `overtaken` ignores `was_removed` | `an_append_that_was_refused_unheard_does_not_undo_a_deletion_that_went_unheard_too` | new |
| Nor by a relay that has joined again | `node/relay/calls/in_doubt.rs` | `last_call` ignores `own` | `a_relay_that_has_joined_again_still_knows_its_later_changes` | new |
| A change is not sent again behind its series | `node/relay/calls/ordered.rs` | `follow` marks nothing | `a_change_that_found_no_stream_spares_the_one_that_a_later_ordered_call_created` | new |
| An early call is parked | `node/owner/serve/server.rs` | `turn_back` in place of parking | `no_check_from_before_a_request_counts_however_recent` | new |
| Changes queue by name | `node/relay/calls/table.rs` | `submit`, and `attend_to` in `held.rs`, send past earlier changes | `changes_keep_their_order_while_shards_move` | old |
| A new link ends the old | `node/listener.rs` | Without `earlier.outbox.close()` | `a_first_sending_cannot_arrive_after_the_second` | new |

## Quarantine

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| A recovery is declared | `node/quarantine/mod.rs` | `declare_recovery` declares no job | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| So is an adoption | `node/owner/jobs/adopter.rs` | `jobs` is empty | `a_shard_that_crashes_its_adopters_is_quarantined_without_those_adopted_beside_it` | old |
| And a compaction of inherited runs | `node/owner/jobs/compaction.rs` | `is_risky` is false | `a_compaction_that_crashes_nodes_is_quarantined_while_its_shard_serves_and_compacts` | old |
| A log that crashes nodes is deferred | `core/cluster/quarantine/status.rs` | `must_defer` is false | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| It stays until it is replayed | `core/cluster/map.rs` | A deferred log is not among those that are kept | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| A replay knows where it ends | `node/owner/jobs/deferred_replay.rs` | `reported` is the trim point | `a_log_that_is_damaged_during_its_quarantine_stops_the_shard_and_is_not_cut_short` | old |
| Suspects are adopted apart | `node/owner/jobs/adopter.rs` | Only deferred shards are suspects | `a_shard_that_crashes_its_adopters_is_quarantined_without_those_adopted_beside_it` | old |
| And a few at a time | `node/quarantine/isolation.rs` | `declare` waits for no other suspect | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| But not one by one | `node/quarantine/isolation.rs` | `admit` never uses `group` | `an_innocent_log_that_was_deferred_is_served_within_ten_seconds_of_the_last_crash` | new |
| A last attempt is one node's | `core/cluster/quarantine/status.rs` | `allows_attempt` ignores `is_taken` | `a_log_that_cannot_even_be_fenced_is_quarantined_and_retried_without_an_operator` | old |
| A completed job is no crash | `node/quarantine/attempt.rs` | `complete` reports nothing | `nodes_that_die_again_and_again_between_jobs_get_nothing_quarantined` | old |
| Nor is a seal of a live node | `node/quarantine/mod.rs` | `Abandoned` is never sent | `a_sealer_that_is_sealed_alive_does_not_count_as_a_crash` | new |
| Retries come before quarantine | `core/cluster/quarantine/status.rs` | `is_quarantined` ignores `retries` | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| A retry is one attempt | `core/cluster/quarantine/attempts.rs` | `retry` allows two | `a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing` | old |
| A quarantined job is retried | `node/quarantine/mod.rs` | The first wait is a day | `a_log_that_cannot_even_be_fenced_is_quarantined_and_retried_without_an_operator` | old |
| Clients are told | `core/cluster/map.rs` | `outage` ignores quarantine | `a_shard_that_crashes_its_adopters_is_quarantined_without_those_adopted_beside_it` | old |
| Newer runs are still compacted | `node/owner/jobs/compactor.rs` | `suspended` is `None` | `a_compaction_that_crashes_nodes_is_quarantined_while_its_shard_serves_and_compacts` (it never ends) | old |

## Damaged runs

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| Damage is reported | `node/owner/jobs/compaction.rs` | Without `ReportDamage` | `a_damaged_stream_object_holds_up_no_compaction_and_its_loss_can_be_accepted` | old |
| Sound runs are compacted around it | `node/owner/jobs/compaction.rs` | `work_around` merges nothing | `runs_stay_few_and_deleted_records_leave_on_both_sides_of_a_damaged_run` | old |
| Newer deletions are consulted | `node/owner/jobs/compaction.rs` | `newer` is empty | `runs_stay_few_and_deleted_records_leave_on_both_sides_of_a_damaged_run` | old |
| A tombstone outlives the damage | `node/owner/jobs/compaction.rs` | `from_oldest` for the last stretch too | `a_stream_that_was_created_in_a_damaged_run_stays_deleted` | new |
| Later compactions leave it out | `node/owner/shards/damage.rs` | `after` is `None` | `runs_stay_few_and_deleted_records_leave_on_both_sides_of_a_damaged_run` (it never ends) | old |
| The shard is tried again | `node/owner/shards/damage.rs` | `retry_at` never comes | `damage_goes_away_once_the_object_is_restored_or_its_streams_are_deleted` | old |
| A damaged stream object is left | `storage/lsm/compaction/spill.rs` | `run` returns every error | `a_damaged_stream_object_holds_up_no_compaction_and_its_loss_can_be_accepted` | old |
| A salvage drops what it cannot read | `storage/lsm/compaction/salvage.rs` | Without `drop_unreadable` | `an_accepted_loss_costs_one_block_and_readers_are_told_of_it` | old |
| It marks the holes | `storage/lsm/compaction/salvage.rs` | `mark_holes` adds nothing | `an_accepted_loss_costs_one_block_and_readers_are_told_of_it` | old |
| It reuses no number | `storage/lsm/compaction/salvage.rs` | Ignore `may_be_longer` | `a_stream_whose_last_rows_are_lost_reuses_no_sequence_number` | old |
| The filter narrows the doubt | `storage/lsm/scan/lost_rows.rs` | `may_include` ignores the filter | `a_stream_whose_last_rows_are_lost_reuses_no_sequence_number` | old |
| A replaced stream stays gone | `storage/lsm/scan/mod.rs` | Ignore `follows_lost_row` | `a_stream_that_was_replaced_in_a_lost_table_does_not_come_back` | old |
| A salvage has a new epoch | `node/owner/jobs/handoff.rs` | No handoff, and `strategy` salvages at once | `no_head_in_memory_outlives_a_salvage_that_changes_it` | new |
| Which is read-only | `node/owner/shards/shard_set.rs` | No `read_only` | `damage_that_arrives_during_a_salvage_costs_no_new_append` | new |
| A fork's readers get past a loss | `node/relay/forks/inherited.rs` | `explain` gives `Damaged` | `readers_of_forks_get_past_a_source_that_was_lost_whole` | new |
| And lose no more than is gone | `core/stream/fork_rules.rs` | `lend` never gives `Trimmed` | `a_fork_whose_fork_ref_is_lost_loses_only_what_its_source_has_trimmed` | new |

## Long logs, database hosts and floods

| Rule | File | Mutation | Test that fails | |
|---|---|---|---|---|
| A recovery waits for no listing | `storage/wal/seal.rs` | The listing is given a day | `a_recovery_does_not_wait_for_a_listing_of_the_log` | old |
| It takes a stretch at a time | `storage/wal/seal.rs` | `next_stretch` ignores its limit | `a_log_that_is_larger_than_the_budget_is_recovered_as_several_checkpoints` | old |
| And commits them all | `node/control/recovery.rs` | Only the last tables are kept | `a_log_that_is_larger_than_the_budget_is_recovered_as_several_checkpoints` | old |
| A heartbeat shows how far a log went | `node/control/recovery.rs` | `reported` is the trim point | `a_log_that_is_lost_whole_is_damage_if_a_heartbeat_told_of_it` | new |
| Other hosts are probed | `meta/postgres/hosts.rs` | `suspect` returns at once | `short_attempts_reach_the_promoted_standby_however_the_old_primary_is_silent` | old |
| Also when a call is given up | `meta/postgres/session.rs` | Only an error calls `suspect` | `short_attempts_reach_the_promoted_standby_however_the_old_primary_is_silent` | old |
| A handshake outlives its caller | `meta/postgres/session.rs` | `Opening` is never carried on | `a_handshake_that_takes_longer_than_any_attempt_is_finished` | old |
| Tables have a keyed hash | `node/table_hash.rs` | `key` uses the name's public hash | `names_that_share_a_hash_do_not_share_a_place_in_the_table` | new |
| One append is no queue | `node/owner/wal/buffer.rs` | `largest_entry_bytes` stays 0 | `one_append_that_is_slow_to_write_gets_no_other_refused` | new |

Five mutations in these three tables at first failed none of the tests of their subject. Four got new tests. The
fifth, a call that is given up, was hidden by the handshake's own timeout, which its test now sets out of reach.

## Not mutated

- "A split includes a checkpoint" and "guarded by both epochs" were replaced: see
  `holes-in-the-design.md`. "A fork refers to its source stream" came later: see `forks.md`.
- The pace that holds ownership checks to 10,000 a second limits load and carries no promise. No test
  here shows it.
- `vouch` was removed as a whole, and the test that fails reaches it through a sweep. Its other
  caller, an owner's `tidy`, has no test of its own.
- The database's guards were mutated in memory and on PostgreSQL, but in SQLite's own statements
  only that of the snapshot.
