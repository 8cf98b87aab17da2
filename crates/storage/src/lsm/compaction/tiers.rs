//! Which of a shard's runs to compact next. No I/O.

use std::ops::Range;
use std::time::Duration;

use freshet_core::Timestamp;

use super::gathering::gather_from;
use crate::lsm::{Manifest, Run};

/// A run that is over this many times the size of every newer one is of a higher tier.
const TIER_RATIO: u64 = 3;
/// Large checkpoints lower the fan-in to a third, but not below this.
const LEAST_LOWERED_FAN_IN: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    /// This many runs of one tier are compacted.
    pub fan_in: usize,
    /// A shard with more than this in checkpoints has a lower fan-in.
    pub checkpoint_bytes: u64,
    /// All runs below this size are of the lowest tier.
    pub lowest_bytes: u64,
    /// Deleted, trimmed and expired records must leave the bucket within this time.
    pub reclaim_within: Duration,
}

/// Some neighbouring runs that should be compacted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DueCompaction {
    pub runs: Range<usize>,
    /// There is time yet: its tier has only just filled, it only spares GETs, or it only gives space back and is not late.
    pub can_wait: bool,
}

impl DueCompaction {
    /// Whether to start the compaction with so much free space. Its output is written before its inputs
    /// are deleted, and one that runs out of room keeps it from the log too. So it may take only a
    /// part, unless it drops deleted records, which is how room is made.
    pub fn fits_in(&self, manifest: &Manifest, free_bytes: u64) -> bool {
        let inputs = &manifest.runs[self.runs.clone()];
        let mut tables = inputs.iter().flat_map(Run::tables);
        let makes_room = self.runs.start == 0 && tables.any(|table| table.obsoletes.is_some());
        let bytes: u64 = inputs.iter().map(|run| run.bytes_in(manifest.range)).sum();
        makes_room || bytes <= free_bytes / 4
    }
}

impl Tiers {
    /// How long dead records wait for their compaction to fall due. An expired stream takes two
    /// compactions, one to find it and one to drop it, and a third of the time is left for the work.
    pub fn rewrite_interval(&self) -> Duration {
        self.reclaim_within / 3
    }

    /// What is due, given that the runs before `first_idle` are not to be touched. Start the first
    /// that there is room for: a shard that waits to be rewritten must still keep its runs few.
    pub fn due(
        &self,
        manifest: &Manifest,
        first_idle: usize,
        now: Timestamp,
    ) -> Vec<DueCompaction> {
        let start = reclaim_from(manifest, self.rewrite_interval(), now);
        let reclaim = start.filter(|&start| start >= first_idle).map(|start| DueCompaction {
            runs: start..manifest.runs.len(),
            can_wait: reclaim_from(manifest, self.reclaim_within * 5 / 12, now).is_none(),
        });
        // A rewrite starts only while no run is busy, so gatherings that overlapped could put it off for ever.
        let gather =
            (first_idle == 0 && reclaim.is_none()).then(|| gather_from(manifest)).flatten();
        let gather =
            gather.map(|start| DueCompaction { runs: start..manifest.runs.len(), can_wait: true });
        let overfull = overfull_at(self.fan_in_of(manifest, first_idle));
        let tier = self.full_tier(manifest, first_idle);
        let tier = tier.map(|runs| DueCompaction { can_wait: runs.len() < overfull, runs });
        reclaim.into_iter().chain(gather).chain(tier).collect()
    }

    /// The share of its wait that the shard's full tier has left, from 1 when it has just filled to 0 when it
    /// can wait no longer. It is 1 if no tier is full.
    pub fn slack(&self, manifest: &Manifest) -> f32 {
        let Some(tier) = self.full_tier(manifest, 0) else { return 1.0 };
        let fan_in = self.fan_in_of(manifest, 0);
        let overfull = overfull_at(fan_in);
        overfull.saturating_sub(tier.len()) as f32 / (overfull - fan_in).max(1) as f32
    }

    /// The newest tier that has too many runs. As in RocksDB's universal compaction, a tier ends
    /// where a run is much larger than any newer one. Fixed bounds would not do: a compaction that
    /// moves records to stream objects may stay within them, and would then be repeated.
    fn full_tier(&self, manifest: &Manifest, first_idle: usize) -> Option<Range<usize>> {
        let fan_in = self.fan_in_of(manifest, first_idle);
        let mut largest_newer = 0;
        let mut end = manifest.runs.len();
        for (at, run) in manifest.runs.iter().enumerate().skip(first_idle).rev() {
            let bytes = run.bytes_in(manifest.range);
            if bytes >= self.lowest_bytes && bytes > TIER_RATIO * largest_newer {
                if end - (at + 1) >= fan_in {
                    return Some(at + 1..end);
                }
                end = at + 1;
            }
            largest_newer = largest_newer.max(bytes);
        }
        // After a backlog, the oldest go first: they are compacted a bounded number at a time.
        (end - first_idle.min(end) >= fan_in).then(|| first_idle..end.min(first_idle + 4 * fan_in))
    }

    /// The fan-in, which is lower while the shard's checkpoints are large. A compaction holds all
    /// that its inputs have of one stream, and only in checkpoints can that be most of them.
    fn fan_in_of(&self, manifest: &Manifest, first_idle: usize) -> usize {
        let idle = manifest.runs.iter().skip(first_idle);
        let checkpoints = idle.filter(|run| run.tables()[0].is_in_checkpoint());
        let bytes: u64 = checkpoints.map(|run| run.bytes_in(manifest.range)).sum();
        let lowered = (self.fan_in / 3).max(LEAST_LOWERED_FAN_IN).min(self.fan_in);
        if bytes > self.checkpoint_bytes { lowered } else { self.fan_in }
    }
}

/// A tier with this many runs cannot wait for its compaction.
fn overfull_at(fan_in: usize) -> usize {
    fan_in * 5 / 4
}

/// The oldest run that must be rewritten to drop what has been dead for `patience`.
fn reclaim_from(manifest: &Manifest, patience: Duration, now: Timestamp) -> Option<usize> {
    let overdue = |since: Timestamp| since + patience <= now;
    let hides_data = manifest.tables().any(|table| {
        let expired = table.expires.map(|expires| expires.max(table.written));
        table.obsoletes.is_some_and(overdue) || expired.is_some_and(overdue)
    });
    let pins_others = |run: &Run| run.is_shared(manifest.range) && overdue(run.tables()[0].written);
    // Such records have used up most of their time already.
    let has_waited = |run: &Run| {
        run.has_dead_packed_records() && run.tables()[0].written + patience * 3 / 4 <= now
    };
    if hides_data || manifest.runs.iter().any(has_waited) {
        Some(0)
    } else {
        manifest.runs.iter().position(pins_others)
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::{BatchNo, HashRange, LogicalTime};

    use super::*;
    use crate::lsm::{BlockRef, PackUse, Table, TableSizes, TableSource, TableWriter};

    const TIERS: Tiers = Tiers {
        fan_in: 20,
        checkpoint_bytes: 100_000,
        lowest_bytes: 1000,
        reclaim_within: Duration::from_secs(60),
    };

    fn manifest_of(sizes: impl IntoIterator<Item = u32>) -> Manifest {
        let writer = TableWriter::new(TableSizes::default());
        let table = writer.finish(HashRange::ALL, LogicalTime::default(), Timestamp(0)).1;
        let index = |offset| BlockRef { offset, ..table.index };
        let run = |bytes| Run::new(vec![Table { index: index(bytes), ..table.clone() }]);
        Manifest { range: HashRange::ALL, runs: sizes.into_iter().map(run).collect() }
    }

    #[test]
    fn an_output_that_is_smaller_than_its_inputs_still_leaves_their_tier() {
        let after_output = |count| manifest_of([8000].into_iter().chain(vec![1100; count]));
        assert_eq!(TIERS.full_tier(&after_output(19), 0), None);
        assert_eq!(TIERS.full_tier(&after_output(20), 0), Some(1..21));
    }

    /// Runs of 1 GiB, 16 MiB and 16 MiB, of which the middle one is changed by `change`.
    fn three_runs(change: fn(&mut Table)) -> Manifest {
        let mut tables = Vec::from_iter(manifest_of([1 << 30, 1 << 24, 1 << 24]).tables().cloned());
        tables.iter_mut().zip(0..).for_each(|(table, at)| table.rank.batch = BatchNo(at));
        change(&mut tables[1]);
        let runs = tables.into_iter().map(|table| Run::new(vec![table])).collect();
        Manifest { range: HashRange::ALL, runs }
    }

    /// Where the compaction begins that is due after so many more GETs in each of the `runs`.
    fn due_after_gets(manifest: &Manifest, runs: Range<usize>, gets: usize) -> Option<usize> {
        for _ in 0..gets {
            manifest.charge_runs(manifest.runs[runs.clone()].iter().flat_map(Run::tables));
        }
        TIERS.due(manifest, 0, Timestamp(0)).first().map(|due| due.runs.start)
    }

    #[test]
    fn runs_are_gathered_only_as_far_back_as_replays_have_paid_for() {
        let manifest = three_runs(|_| {});
        assert_eq!(due_after_gets(&manifest, 0..1, 20_000), None);
        assert_eq!(due_after_gets(&manifest, 1..3, 700), None);
        assert_eq!(due_after_gets(&manifest, 1..3, 100), Some(1));
        assert_eq!(due_after_gets(&manifest, 1..3, 20_000), Some(1));
        assert_eq!(due_after_gets(&manifest, 0..3, 20_000), Some(0));
    }

    #[test]
    fn gathering_never_puts_off_the_dropping_of_dead_records() {
        let manifest = three_runs(|table| table.obsoletes = Some(Timestamp(0)));
        assert_eq!(due_after_gets(&manifest, 1..3, 800), Some(1));
        assert_eq!(TIERS.due(&manifest, 1, Timestamp(0)), []);
        let due = TIERS.due(&manifest, 0, Timestamp(0) + TIERS.rewrite_interval());
        assert_eq!(due, [DueCompaction { runs: 0..3, can_wait: true }]);

        let manifest = three_runs(|table| {
            let packs = PackUse { halvings: 0, has_dead_records: true };
            table.source = TableSource::CompactionWithPacks(packs);
        });
        assert_eq!(due_after_gets(&manifest, 1..3, 800), None);
    }

    #[test]
    fn a_load_that_falls_slowly_stays_in_one_tier() {
        let falling = manifest_of((0..20).map(|halvings| 1 << (30 - halvings)));
        assert_eq!(TIERS.full_tier(&falling, 0), Some(0..20));
    }

    #[test]
    fn large_checkpoints_are_compacted_fewer_at_a_time() {
        let due = |bytes, count| {
            let mut manifest = manifest_of(vec![bytes; count]);
            for run in &mut manifest.runs {
                *run = Run::new(vec![Table {
                    source: TableSource::Checkpoint,
                    ..run.tables()[0].clone()
                }]);
            }
            TIERS.full_tier(&manifest, 0)
        };
        assert_eq!(due(2000, 19), None);
        assert_eq!(due(20_000, 6), Some(0..6));
        assert_eq!(due(20_000, 100), Some(0..24));
    }

    #[test]
    fn a_full_tier_can_wait_until_it_has_grown_by_a_quarter() {
        let (range, now) = (HashRange::ALL, Timestamp(0));
        let writer = TableWriter::new(TableSizes::default());
        let run = Run::new(vec![writer.finish(range, LogicalTime::default(), now).1]);
        let can_wait = |runs| {
            let due = TIERS.due(&Manifest { range, runs: vec![run.clone(); runs] }, 0, now);
            due.first().map(|due| due.can_wait)
        };
        assert_eq!([19, 20, 24, 25].map(can_wait), [None, Some(true), Some(true), Some(false)]);
    }

    #[test]
    fn a_full_tiers_slack_falls_with_each_further_run() {
        let slack = |runs| TIERS.slack(&manifest_of(vec![100; runs]));
        assert_eq!([19, 20, 21, 24, 25, 100].map(slack), [1.0, 1.0, 0.8, 0.2, 0.0, 0.0]);
    }

    #[test]
    fn a_rewrite_can_wait_only_for_a_while_and_holds_up_no_other_merge() {
        let (range, start) = (HashRange::ALL, Timestamp(0));
        let table =
            TableWriter::new(TableSizes::default()).finish(range, LogicalTime::default(), start).1;
        let run = Run::new(vec![Table { obsoletes: Some(start), ..table }]);
        let manifest = Manifest { range, runs: vec![run; 3] };
        let tiers = Tiers { fan_in: 2, lowest_bytes: 1 << 20, ..TIERS };
        let can_wait_after = |seconds| {
            let due = tiers.due(&manifest, 0, start + Duration::from_secs(seconds));
            Vec::from_iter(due.iter().map(|due| due.can_wait))
        };
        assert_eq!(can_wait_after(19), [false]);
        assert_eq!(can_wait_after(20), [true, false]);
        assert_eq!(can_wait_after(25), [false, false]);
    }
}
