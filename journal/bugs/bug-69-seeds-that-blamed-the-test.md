# Bug 69: five seeds whose traces blamed the test

Found in the review of `070fa5e` that listed bugs 1 to 78.

These seeds fail at `070fa5e`. Any change to the node sends a seed another way, so each was traced, and each fix tried, on that commit.

| Seed | What the trace shows | Now |
|---|---|---|
| 22004139, three log buckets | A producer's retry stored a record again in a later stream of the name. The checker timed its delivery from the acknowledgement in the earlier stream. | Fixed. A delivery is matched by the record's mark and its number. The test is `a_record_is_not_owed_since_its_acknowledgement_in_an_earlier_stream_of_the_name`. |
| 40013, three log buckets | The last catch-up of a feed has 600 s. Its reader slept up to 0.8 s before each page of 256 bytes. | Fixed. The reader's own pauses do not count towards the limit. It dawdles as before, and must receive as much. |
| 21007719 and 21008359, one log bucket | A worker was given a stream, and lost its lease before the group had saved any position for its share. The stream was deleted. The next worker began from the start, and heard neither of the deletion nor that one was forgotten. | Fixed. The test was not wrong: the first worker may have indexed that stream. It takes a share that stays unsaved for longer than `--feed-retention`. A new group's position now says that its workers may know streams as of its creation. The test is `a_group_that_has_saved_nothing_yet_hears_of_a_deletion_or_is_warned`. |
| 7002609 | A new tail of a fork, from its oldest record, waited 2.1 s for its first chunk. The blocks had about 100 bytes, the store took 75 ms, and 16 shards moved meanwhile. | Fixed. The chunk held a record that was acknowledged before the tail began, and the checker counts from the tail's start. See below. |

A group's first commit now asks every owner for the time, as one from `now` always did. The other fixes cost nothing.

**The cold fork.** A fork's head named only its source, so the relay learned of each ancestor from the one before, and each might have to be loaded.
With 63 ancestors and GETs of 150 ms, `a_new_tail_of_a_cold_fork_has_its_records_within_two_seconds_after_its_shards_have_moved` waited 6 s.

A fork's head now names its ancestors, with their fork points. The relay reads the oldest, and if that does not fill the chunk, asks all the others at once. Each of those answers
only if it has at most 16 KiB to give, so a read holds about as much memory as before. A larger one is asked again in its turn, and is loaded by then.

That costs a deep fork up to 8 KiB of head, in a new format. With names of over 90 bytes a head has room for fewer than all ancestors, but for 14 at least, and the last of them names the next ones.
`a_fork_has_the_records_of_all_its_ancestors_whatever_their_names_and_sizes` reads through such heads. Forks that an earlier release made name only their sources, until [the upgrade's repair](bug-107-erasure-misses-an-orphan.md#forks-of-earlier-releases).
With 63 ancestors whose names have 512 bytes, the tail is still in time: `a_new_tail_of_a_cold_fork_has_its_records_within_two_seconds_though_the_names_are_long`.
Until then such a chain is read one ancestor at a time, so it is probably as slow as before, but no test shows that. With such heads written into one WAL, and so recovered together,
the tail was in time. The slow case above had each ancestor in a checkpoint of its own.

**The review of the changed tests.** The matching of deliveries is as strict as before: it drops only a pair whose numbers differ, and other rules
judge the numbers. The first change to the feed's reader was not. It stopped the dawdling, so that no slow reader had to catch up any more. That was put back.

**Attempts to break it.** A review accepted the change to the simulation's `feeds.rs` and `demands.rs`. The workload is the same, and the cluster still has 600 s: only the reader's own sleeps are added.

**Attempts to break the latest fix.** A trial's long-poll of a cold fork with 63 ancestors took 0.33 s, against 3.0 s at `d01da9af`. Reads matched a model in five random trees of 260 streams, four of them begun by older builds. Reading past a lost ancestor gave bug 147.
