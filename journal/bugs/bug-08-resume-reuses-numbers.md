# Bug 8: `cluster resume` gave lost records' numbers to others

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A reader had records 0 to 20, the WAL with 1 to 20 was lost, and an operator accepted that. The next appends got 1 to 30, and the reader
went on at 21 without a sign. A fork on a healthy node showed the source's new records as its own history. `rebuild --accept-loss` did the same.

**The cause.** Accepting the loss only let the WAL end early.

**The fix.** A replay that ends at an accepted gap scans the heads of its shards, and adds one run in which every open stream skips 2^40 numbers that are
marked as lost. That run is committed with the replay. It is made of rows that a salvage writes too, so no format changed, and backups, splits and feeds need
no new case.

| Not built | Why |
|---|---|
| A mark in the manifest, applied when a head is loaded | A head does not say whether it has been skipped yet, and compaction would mix rows from both sides of the mark. |
| A salvage after each resume | It rewrites every record, gives up damaged runs that nobody has accepted, and may itself be given up. |

**The test** is `a_resume_gives_no_lost_records_number_to_another_record`. Five older tests expected a stream to end cleanly after an accepted loss. They now
expect the same records, and then the skipped numbers.

**The cost.** Every reader of those shards meets one 410, even on streams that lost nothing. The shards stay stopped while their directories are read, which was
not measured on a large shard. If a run is damaged too, a stream with no sound row skips nothing, and one with some answers 500 at its old end until the shard is salvaged.

**Attempts to break it.** Two recoveries that raced after a resume harmed nothing. A loss that only the audit finds broke it: the recovery had been committed
by then, so the resume skipped nothing. Now the map remembers those shards, and relays hold their calls. Each owner hands them to itself, and commits the same kind of run
before it opens them again. The test is `a_resume_after_an_audit_gives_no_lost_records_number_to_another_record`. For that the map is version 10, and `Resume` is a new command,
so that an old log still gives the map that it gave. A database and a bucket in which `070fa5e` had resumed were opened and served.
Like `LogBucketCleared`, the new commands are last variants, which an older node fails to decode and so cannot misread. Numbers can still be used again [before the audit](bug-07-long-gaps.md).

In a second round, a trial resumed after an audit on real processes, under three writers: plainly, with a kill, with a rebuild before or after, and on a map of `070fa5e`.
About 53,000 acknowledged appends stayed. None got a lost number, except after a rebuild that [found no gap report](bug-93-tools-over-a-reported-gap.md), which is fixed.
A review judged the changed test and drill of long gaps to be stricter.

**The changed tests** were checked in a review. All five demand the same records, and exactly 2^40 skipped numbers besides, so they are as strict.
