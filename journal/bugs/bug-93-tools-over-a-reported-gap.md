# Bug 93: a backup and a rebuild succeeded over a gap that the cluster had reported

Found by a trial, which ran both tools on a cluster with stopped shards.

**How it showed.** A node died, its last 40 WAL objects were lost, and its shards answered 500. `freshet backup` then saved 1 of 41 records without a warning.
`freshet rebuild` did the same, and the lost numbers were given out again.

**The cause.** The proof of the gap was a heartbeat, and the stop was recorded only in the command log. Neither tool reads those. A backup did not read the
[progress reports](bug-07-long-gaps.md) either, and it believed the first two of three log buckets, as a recovery did in [bug 73](bug-73-last-log-bucket.md).

**The fix.** A node that finds a gap saves a *gap report* in the bucket before it stops the shards. Both tools take the higher of that and the progress reports as the
least end of the WAL. An audit's report names the shards too, since their roots have moved on. A rebuild then needs `--accept-loss`, and has them [skip numbers](bug-08-resume-reuses-numbers.md).
A backup waits up to 1 s for the last log bucket.

**The tests** are `a_backup_and_a_rebuild_stop_at_a_lost_end_that_the_cluster_has_reported`, `a_backup_stops_at_a_lost_end_that_a_progress_report_tells_of`,
`a_rebuild_stops_at_a_loss_that_an_audit_has_reported` and `a_backup_hears_the_last_bucket_too`.

**The cost.** A backup makes five more GETs for each writer, and takes a second or two longer while a log bucket is down. After an audit's `resume`, a rebuild
asks for `--accept-loss` again until a sweep has deleted the report.

**Attempts to break it.** A trial lost the end of a WAL on real processes. Backup and rebuild refused it, also after a database outage, an upgrade or a move, and both
had all 41 records once the objects were put back. With a log bucket silent, backups were whole and took up to 2.5 s. The trial also found three faults:

| Found by a trial | The fix | The test |
|---|---|---|
| `adopt-copy` [deleted](bug-80-copied-progress-reports.md) the gap reports, and nothing wrote an audit's again. A rebuild then exited 0, and 40 streams gave lost numbers out again. | It spares them. | `a_rebuild_of_an_adopted_copy_stops_at_a_loss_that_an_audit_has_reported` |
| An audit of `070fa5e` had left no report, with the same result. | Every 10 s, the coordinator saves the report of each failed audit that lacks one. | `a_failed_audit_that_has_no_gap_report_is_given_one` |
| A backup of shards that an audit had stopped exited 0. | It stops at an audit's report too. | `a_backup_stops_at_a_loss_that_an_audit_has_reported_until_it_is_accepted` |

That costs a backup one more listing. No backup can be taken from a failed audit until the sweep that begins 10 s after its `resume`.

**What is left.** If no recovery has run and the writer saved no report, nothing in the bucket tells of a lost end: that is [bug 25](bug-25-lost-end-of-a-wal.md).
The same holds while the store refuses the gap report.

**A later attempt by a trial.** Backups and rebuilds refused an audited gap, also after a move with `adopt-copy`. After `resume`, and after `rebuild
--accept-loss`, backups worked again, and no number was used twice in about 150,000 acknowledgements each.
