# Bug 225: a restore brought back what had been erased since its backup

**How it showed.** Found by a trial, with no fault. `restore --prefix` restored one stream and failed for another, and said that a second run tries only those. The first stream was erased, and the second run restored it again.

It was wider than that. Any restore revived every user who had been erased since its backup. And a restored fork was no fork any more, so the next erasure of its source left it readable.

**The cause.** Nothing told an erasure from a deletion.

**What failed.** A run that ended with failures listed the streams that it had left in its note, and later runs touched no others. That passed the trial's script, but a second trial broke it.
A backup that spans a restore can have the list without the streams. In a cluster restored from that, the next run called 18 to 24 of 40 missing streams restored, and succeeded.
It also did nothing after a kill, for skipped streams, or if a narrower run came in between. Missing streams are worse than the bug, so it was undone. The command no longer says that it tries only the failed streams.

## Where erasures are recorded

Only the last option was built.

| Option | |
|---|---|
| In SQL | It would grow with the streams, and be lost in a rebuild. |
| A tombstone that stays, or a stream for each erased name | A tombstone keeps the name. Either takes room in every filter for ever, and needs a look-up for each prefix of each restored name. |
| **One stream of keyed hashes** | It survives a rebuild, is in every backup, and needs no new format. A restore reads only what its backup lacks. |

**It logs what was asked, and not what was found.** A stream that had expired or been deleted is still in the backup, and the erasure never sees it. So the log has the prefix.
Nor does it have the forks' names: the backup's own lineages tell them, for deleted forks too.

**"Since the backup" is a place in the log,** and not a time. The backup's last record shows whether the cluster's log continues it. If not, as in a restored cluster, the two are compared record by record.

One case needs times. A backup cuts its shards up to seconds apart, so it can have both a stream and the record of its erasure. Cutting the log's shard first would settle that, but any shard may have to be cut again.
So an erasure is logged once more at its end, and records from the backup's own time cover the streams that were last changed before them.

**A restored fork** is linked to its ancestors' names by [stand-ins](bug-107-erasure-misses-an-orphan.md), which erasures already search. To restore it as a real fork would fail whenever its source has been trimmed, deleted or replaced.

**A new cluster** gets one more run, which deletes what the latest backup shows to be erased.

## What it costs

- An erasure's request waits for two more appends, and all erasures of a cluster share one stream. They fail while its shard is damaged. A full disk takes those appends all the same.
- A restore reads the log's end after each batch call, and makes four more calls for a group with forks. It keeps the marks since its backup in memory.
- Nothing was added to an append.

## What is left

- The doubtful cases are left out, and reported: streams under an erasure that failed, or whose request arrived again after the backup, and forks that an erasure had to keep.
- A run that is killed between a write and its next look at the log keeps a stream whose erasure came just then. A fork is linked only after its first append, so a killed run must be run again.
- A new cluster cannot know the erasures since the latest backup.

**The tests** are in [`erased_in_backups.rs`](../../crates/node/tests/backups/erased_in_backups.rs). With real processes, they are `an_erased_user_comes_back_only_on_request_and_can_then_be_erased_with_the_forks` and the two that end in `…_restored_and_then_erased`.

**An independent check.** A whole restore that was killed 22 times, names that were used again just after an erasure with clocks 2 s apart, closed and trimmed forks, tenants' tokens and 4,000 erasures in 10 s all gave the right streams.
It found bugs [270](bug-270-killed-restore-and-an-erasure.md) and [271](bug-271-late-erasure-hides-newer-streams.md). A feed of all streams shows the log, which listings hide.

It also found that a restore revived streams without a warning if the log was trimmed past the backup. A restore now fails if the cluster's log, or the latest backup's, begins after the end of its own backup's. That takes no further call.
The log [cannot be deleted](bug-274-deleted-erasure-log.md). A trim in another cluster's log that stays below that number is [bug 819](bug-819-trim-of-another-erasure-log.md).
