# Bug 80: the restore drill stopped the shards of a busy cluster's copy

Found by the promise check, with `scripts/promise-check --only copies`, and by a trial that ran the drill beside a busy cluster.

**How it showed.** The copy's node stopped every writer's shards, since a WAL object was "lost or unreadable, and may have been acknowledged".

**The cause.** The fix of [bug 7](bug-07-long-gaps.md). The drill holds production's commits, so its writers save progress reports. `aws s3 sync` goes in the
order of the keys, and so copies `progress/` after `log/`. The copy's reports then told of batches that its WALs lacked.

**The fix.** `adopt-copy` deletes the copy's reports, once it has claimed the bucket and so knows that it is not the original. That holds for any tool and any order.

**The test** is `a_drill_serves_a_copy_whose_progress_reports_are_newer_than_its_wal`.

**The cost.** A copy's recoveries have only the heartbeats as witnesses, and replay the uncommitted checkpoints' batches from the WAL.
`rebuild` still believes the reports. So on such a copy it reports a gap, and needs `--accept-loss` or the deletion of `progress/`.

**Attempts to break it.** A trial ran the documented drill on real processes, beside three busy nodes. It passed, and production kept all 114 streams.
But the trial found that `adopt-copy` deleted the gap reports too, which undid the fix of [bug 93](bug-93-tools-over-a-reported-gap.md). It now spares them.
