# Bug 125: a gap report was swept before the numbers had been skipped

Found by a review of the code, and confirmed with a test.

**How it showed.** An audit found a loss, and an operator ran `cluster resume`. The [skip](bug-08-resume-reuses-numbers.md) was slow, and the database was lost 45 s later.
A rebuild then succeeded without `--accept-loss`, and skipped nothing, so the lost records' numbers were free to be used again.

**The cause.** The resume let the sweep delete the WAL, and the [gap report](bug-93-tools-over-a-reported-gap.md) with it. From then until a marker had the skip, only the database knew of the loss.

**The fix.** A gap report stays while any shard must skip numbers, and until every shard has a marker of its current epoch. A sweep that has kept one is repeated once no shard must skip.

**The tests** are `a_rebuild_stops_at_an_audited_loss_until_the_skip_of_its_resume_is_in_the_bucket`, which failed without the fix, and
`a_gap_report_that_has_outlasted_a_slow_skip_does_not_wait_for_the_next_period`.

**Its cost.** Backups fail for as long as the report stays. While a shard's adoption is stuck after such a resume, a sweep begins every 10 s.

**Attempts to break it.** A trial held the uploads of runs or markers for 40 s after a resume. A rebuild then demanded `--accept-loss` and skipped the numbers, where `d01da9af` gave them out again in 40 of 40 streams.
