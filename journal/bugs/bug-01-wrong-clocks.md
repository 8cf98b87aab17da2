# Bug 1: a node with a wrong clock deleted streams

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A node whose clock was a day ahead joined for a few seconds, and expired or emptied its streams that had a TTL or a
retention of 12 hours. One that was a day behind set deadlines that made the next owner do so. After a fast clock, a group's leases stood still.

**Cause.** `Host::wall` was the machine's clock. The simulation had clocks that were an hour wrong, but allowed every expiry that hour.

## The fix

`Host::wall` is the cluster's time, which [`ClusterClock`](../../crates/membership/src/metadata/clock.rs) keeps. A node sees three clocks: its machine's, the database's and the
store's (a directory has none). The command log holds the time's distance from the database's clock, so every node has the same time, and a jump of that clock changes only the distance.

1. **The time runs with the machine's uptime.** While no node runs, it advances by the least that any clock shows. The log records how far each clock
   was from the cluster's time, and the advance is the least difference between a clock now and a clock then, leaving out pairs that run backwards.
2. **It steps forward only as far as all clocks are ahead of it,** and back when two are behind it. The log records the sum of the forward steps and the time of the last.
   A use that was stamped before counts as later by that sum, but as no later than the last step. So what a step skips ages nothing.

**Why no TTL or retention is cut short.** The time advances in three ways. With the uptime, it is as fast as real time. By a step, it is not counted. Across a stop, if
one clock was right before and one is right after, the difference of that pair is the real time that has passed, and the least difference is no more. They need not be the same clock.

**Why no fixed expiry is early.** The time never passes the earliest clock that has not fallen behind it. So if it began right, and a node sees one right clock, it is never ahead.

A rebuild finds a copy of the setting in the bucket, and a backup carries that copy.

With right clocks nothing steps, and a stop counts in full. Clocks within 5 s of each other count as agreeing, so stops can bring an error of that size in all.
The store's clock shows whole seconds, which can add one or two, and a slow reading of it adds its own length.
The drift that a node follows without asking the other clocks is at most 0.1%, and a second in all.

## Attempts to break it

A trial found the first five ways to expire streams early. Each test fails without its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A restore after a step, or of a cluster whose time was behind | A backup had no setting. | It has one. A whole restore puts it in the bucket. `restore --prefix` leaves out what was skipped, and takes the largest lead off the backup's time. | `what_a_step_has_skipped_ages_nothing_in_a_backup`, `a_backup_with_a_right_clock_ages_nothing_in_a_cluster_whose_time_is_behind` |
| A backup and a restore on a machine that is ahead, with its database | A rebuild took the last table's time as reached, and a backup's tables bear its machine's. | That time counts only as far as all of the rebuild's clocks have come. | `a_backup_and_a_restore_on_a_machine_that_is_ahead_expire_nothing` |
| A rebuild after a step back | The last table was from before the step, so the true pair seemed to run backwards. | Where there is a setting, no table counts. | `a_rebuild_with_right_clocks_expires_nothing_that_was_written_after_a_step_back` |
| A database that is ahead after an upgrade, or after a rebuild without any table | With no time known, a node took the database's. | It takes the earliest clock, unless no shard has ever had an owner. | `the_first_start_after_a_release_that_left_no_time_believes_no_database_that_is_ahead`, `a_rebuild_before_any_checkpoint_believes_no_database_that_is_ahead` |
| Clocks gain 4 s in each of many stops | The 5 s were allowed from the time last reached, which had the earlier gains. | They are allowed from the earliest clock, whose recorded lead does not shrink by a gain. | `small_gains_of_clocks_during_stops_do_not_add_up` |
| A node joins in the second after a jump of all clocks | It took the jump for a stop. | If the heartbeats go on, it gives the running nodes 2 s to record the step. | `a_node_that_joins_before_the_others_notice_a_jump_of_every_clock_knows_what_it_skipped` |
| A rebuild after the author of a step died, found in a review of these fixes | Only the author saved the copy. | Each node looks for it before following a setting, for one GET. | `a_rebuild_knows_of_a_step_whose_author_died_before_copying_it_to_the_bucket` |

The same trial found that one slow clock [left revoked tokens valid](bug-135-revocation-by-a-slow-clock.md) again.

## The same boot, and a late owner

**All clocks jumped ahead while no node ran,** and the next node took that for time passing. Each node now notes in the bucket at what time of the cluster's its machine booted, under Linux's boot ID.
A later node of that boot counts the uptime as one more pair of clocks, so the jump becomes a step, which ages nothing. The tests are `a_jump_of_every_clock_while_no_node_runs_expires_nothing` and
`a_stop_counts_in_full_and_a_jump_during_it_does_not`. It costs a GET for each join, and a PUT for each boot, step back or second of drift. If a virtual machine is frozen with its uptime during a stop, that time ages nothing.

**An owner that died without making a step** had gone on stamping with the old time, and only its own step would have recorded that. So the step aged what it wrote after the 10 s that nodes have.
Now [its recovery records it](bug-160-as-of-across-a-step.md#attempts-to-break-it): `a_step_ages_nothing_that_was_written_by_an_owner_that_died_without_making_it`.

## A cluster that began ahead

A new cluster takes the database's time, unless both other clocks contradict it. If that was ahead, fixed expiries came early. The node sees what it would with one slow clock, and then its timestamps should be right.
Beginning with the earliest clock failed the two tests of that. Beginning no later than the store's clock was built, and undone: a store that was an hour slow then put the cluster behind, and a tail with `since` got none of 5 new records.
`a_new_cluster_does_not_take_the_time_of_a_store_that_is_behind` and the test after it guard against that.

So the time is left alone, and only a fixed expiry is judged by the earliest clock that its owner sees. That needs no new field in the setting, since only the owner logs an expiry.
The three tests named `no_fixed_expiry_is_early_in_…` were expected to fail, and pass.

The cost is that one slow clock delays fixed expiries by its lag, and that its nodes make a PUT and a HEAD each minute to notice a correction: `a_slow_clock_delays_a_fixed_expiry_by_its_lag_or_until_it_is_corrected`.

## One clock, and a reboot

A cluster in a directory has one clock. After a reboot, a day's downtime looks like a jump of a day, and the records must go in one case and stay in the other. To keep them destroys nothing in either.
So a node whose store is a directory, and whose machine has had no node since it booted, goes on from the last heartbeat's time, and then steps. `a_jump_of_every_clock_across_a_reboot_expires_nothing` was expected to fail, and passes.

`SkippedTime` is one growing sum. On a machine that is off each night, no retention longer than a day would have ended on time again, and the outage's grace would have brought back streams that had expired before the stop.
So `clock/stops` lists what had been skipped when each such stop began, and [`ClockSteps`](../../crates/core/src/stream/skipped_time.rs) counts only the steps between a use and its judgement.
An entry is a fact about the past, and to lack one only delays an expiry. So the list needs no command and no new version, and release 0.2.0 goes by the sum.

A fixed expiry that a step jumps over now keeps the time that it had left, up to a day. That gives a wrong clock time to be corrected. Without the limit, a clock that boots in 1970 would keep such a stream for decades.

The tests are in `one_clock.rs`. [The model](../../crates/node/tests/streams/expiry_model.rs) of TTLs and retentions also runs on one clock, which jumps an hour in each reboot.

**The cost.** In a directory, the downtime across a reboot ages nothing, nor does the time between a backup and its whole restore. Outside Linux that goes for every stop of over 5 s.
A stream whose fixed expiry fell into that downtime can be read for up to a day more, and [takes no appends](bug-520-reboot-revives-a-fixed-expiry.md). Such a start takes one command, and up to five more reads and writes of small files. A cluster in a bucket pays only the later fixed expiry after a step.

## What is left

- **A fixed expiry is early if every clock stays ahead.** In one history the only clock jumps a day ahead. In the other it had been a day slow, and is corrected. Every reading is the same in both, for ever.
  The same holds for a clock that was ahead from the start, by any amount, and then there is no step either. So the only rule that is never early is never to expire, and a stream that is kept but refused has ended for its clients all the same.
  `no_fixed_expiry_is_early_though_every_clock_stays_ahead` is expected to fail.
- **The clocks of the node, the database and a bucket all jump ahead alike across a reboot,** as they can on one machine. The node then believes its three witnesses, and retentions end early.
  The rule for a directory would be safe there too. It is not applied, since every cluster whose nodes all start on new machines would then keep records beyond their retention, with no clock wrong.
  `a_jump_of_every_clock_across_a_reboot_expires_nothing_in_a_bucket` is expected to fail.
- **An earlier release** recorded no setting, in its cluster or its backups. Its deadlines count as if the clock that set them was right.

## What failed

The first fix took the time from the database, and let the node's clock and the store's outvote a jump. Each new way to expire streams, found by reviews and by trials, brought another rule of voting,
and most of those brought a new way. Five were left, which are now tests that pass:

| Fault | Test |
|---|---|
| The database's clock jumps during a stop, and the store is a directory | `a_jump_of_the_databases_clock_expires_nothing_even_on_a_store_without_a_clock` |
| A node starts with the same wrong time as the database | `a_node_that_starts_with_the_same_wrong_time_as_the_database_expires_nothing` |
| A time that was behind is corrected | `the_correction_of_a_time_that_was_behind_expires_nothing` |
| A wrong store keeps old nodes from a correction that new ones have | `a_store_that_is_far_behind_vetoes_no_correction_of_the_other_clocks` |
| The database's clock drifts between rolling restarts | `a_drift_of_the_databases_clock_between_rolling_restarts_expires_nothing` |

They had two causes: each node chose its time alone, and a right choice after a wrong one shortened the deadlines set meanwhile.

Intervals, as in Spanner's TrueTime, were not built. With deadlines set by the latest clock, one node that is a year ahead would keep records for a year too long.

## Tests

`crates/node/tests/cluster/clocks.rs`. The simulation allows the time an error of 8 s, which is the longest call to the database, however wrong the nodes' clocks, the database's or the
store's are: `clocks_that_are_a_day_wrong_expire_nothing_early`, the two tests after it, and `--suite clocks`. A jump of the database's clock could also have [healthy nodes sealed](bug-103-clock-jump-seals-nodes.md).

A rare seed fails with "outlasted its retention" after a rebuild. The stop then counts from the last setting or table, and a node whose clock is slow by less than that begins with it.
That is the late expiry under [Cost](#cost), for which `check_ages` does not allow. With rebuilds under clocks that were up to 40 s wrong, 6 of 40 seeds failed so.

A review switched off three parts of the fix in turn. Nine of those cluster tests failed when a joining node took the database's time, four when skipped time was counted, and
`what_a_step_has_skipped_ages_nothing_after_a_rebuild` when a rebuild ignored the bucket's copy of the setting.

Two tests were replaced. One demanded that a node take the time of a database that had gone back, and now demands the right time. The other demanded that a lone node, frozen with its clocks, believe the
database and the store against its own. It would see the same if those two had jumped ahead, so the frozen node now has a peer. That is a weaker demand: a lone node that is thawed keeps its old time
until its own clock is corrected, and expires streams late. `a_lone_node_that_was_frozen_with_its_clocks_expires_nothing_and_follows_the_correction` has that case. The rig's store now has the paused clock, and not the real one.

## Cost

One query a second for each node. A join makes a PUT and a HEAD in `clock/`, and three queries. So does each node, without two of the queries, in each second in which only the store's clock holds the time back.
The map has version 11, heartbeats have version 8, and there are two new commands. Backups have version 5.
A rebuild reads the store's clock. A start after all nodes were killed over 5 s before takes two heartbeats and two queries longer.

Under a wrong clock, streams can expire late. A clock that falls behind during a stop, by less than the stop has lasted, holds the time back by as much until it is corrected.
After a rebuild or a restore the stop counts from the last setting, and with no time known, any slow clock holds the time back.
`restore --prefix` can bring back what had expired without being logged, by up to the largest lead before the backup.
After a forward step, older streams and records last longer by up to the sum of all such steps, and by at most their TTL or retention and 10 s.

**An independent check** began a real cluster whose database and store were an hour ahead of its node. Streams whose fixed expiry had passed only by those two stayed in reads, listings and feeds, also after a kill. A tail of one did not keep the node busy.

**What is left is now [an assumption](../decisions/true-limits.md),** and that page names the test which has replaced any expected failure above.
