//! A shard's list of runs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_core::codec::{DecodeError, Versioned};
use freshet_core::feed::Watermark;
use freshet_core::stream::TailState;
use freshet_core::{BatchNo, HashRange, LogicalTime, Timestamp};
use freshet_meta::TableRow;
use parking_lot::RwLock;

use super::joined_runs::{joined_rank, take_apart};
use super::{Index, PackUse, Table};
use crate::timing;

/// About what each row adds to a table's index, in its filter.
const INDEX_BYTES_PER_ROW: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    pub range: HashRange,
    /// Oldest first.
    pub runs: Vec<Run>,
}

/// At least one table, in the order of their keys. Cheap to clone. Clones share the links to the indexes, and the
/// count of avoidable GETs.
#[derive(Clone, Debug)]
pub struct Run(Arc<[Table]>, Arc<[IndexLink]>, Arc<AtomicU64>);

/// The way to a table's index for as long as a cache holds that. Every create asks each run's filter, and
/// would otherwise queue with all other threads for the cache's few locks.
pub(super) type IndexLink = RwLock<Weak<Index>>;

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for Run {}

impl Run {
    pub fn new(tables: Vec<Table>) -> Self {
        assert!(!tables.is_empty());
        let links = tables.iter().map(|_| IndexLink::default()).collect();
        Self(tables.into(), links, Arc::default())
    }

    pub fn tables(&self) -> &[Table] {
        &self.0
    }

    pub fn rank(&self) -> LogicalTime {
        self.0[0].rank
    }

    /// Whether its tables were written together, and each begins with a later key than the one before.
    pub fn is_well_formed(&self) -> bool {
        self.0.is_sorted_by(|a, b| {
            a.rank == b.rank && a.was_written_with(b) && a.first_name < b.first_name
        })
    }

    /// About how much of it belongs to a shard with this range.
    pub fn bytes_in(&self, range: HashRange) -> u64 {
        let bytes: u64 = self.0.iter().map(Table::bytes).sum();
        (bytes as f64 * (range.share() / self.0[0].hashes.share()).min(1.0)) as u64
    }

    /// About how many of its rows do, going by the size of their filters.
    pub(super) fn rows_in(&self, range: HashRange) -> usize {
        let bytes: usize = self.0.iter().map(|table| table.index.stored_bytes as usize).sum();
        let share = (range.share() / self.0[0].hashes.share()).min(1.0);
        ((bytes / INDEX_BYTES_PER_ROW) as f64 * share) as usize
    }

    /// Whether its objects also hold data of other shards than the one with this range. An object
    /// stays while any shard refers to it, with whatever the others have deleted.
    pub(super) fn is_shared(&self, range: HashRange) -> bool {
        self.0[0].is_in_checkpoint() || self.0[0].hashes != range
    }

    /// The GETs that replays on this node would have been spared, had this run and all newer runs been one.
    pub(super) fn avoidable_gets(&self) -> u64 {
        self.2.load(Relaxed)
    }

    pub fn packs(&self) -> Option<PackUse> {
        self.0[0].packs()
    }

    pub(super) fn has_dead_packed_records(&self) -> bool {
        self.packs().is_some_and(|packs| packs.has_dead_records)
    }

    pub(super) fn table_of(&self, key: &str) -> Option<&Table> {
        let at = self.number_of_table(key);
        Some(&self.0[at]).filter(|table| *table.first_name <= *key)
    }

    /// The only table that can have a row with this key, and the link to its index. Most runs have one table,
    /// and then neither it nor its first key is read.
    pub(super) fn linked_table_of(&self, key: &str) -> (&Table, &IndexLink) {
        let at = self.number_of_table(key);
        (&self.0[at], &self.1[at])
    }

    /// The link to each table's index.
    pub(super) fn index_links(&self) -> &[IndexLink] {
        &self.1
    }

    fn number_of_table(&self, key: &str) -> usize {
        self.0[1..].partition_point(|table| *table.first_name <= *key)
    }
}

impl Manifest {
    /// Builds the manifest of the shard with this range from those of `rows` that are its own.
    pub fn from_rows(range: HashRange, rows: &[TableRow]) -> Result<Self, DecodeError> {
        let own = rows.iter().filter(|row| row.key.shard == range.start);
        let mut tables =
            own.map(|row| Table::from_bytes(&row.table)).collect::<Result<Vec<_>, _>>()?;
        let rank = |table: &Table| joined_rank(table.rank);
        tables.sort_by(|a, b| (rank(a), &a.first_name).cmp(&(rank(b), &b.first_name)));
        let runs = tables.chunk_by(|a, b| rank(a) == rank(b)).flat_map(take_apart).map(Run::new);
        Ok(Self { range, runs: runs.collect() })
    }

    /// Whether some of its runs have been stored [with one rank](super::joined_runs).
    pub(super) fn has_joined_runs(&self) -> bool {
        self.runs.iter().any(|run| run.rank() != joined_rank(run.rank()))
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.runs.iter().flat_map(Run::tables)
    }

    /// The one table of each run that could hold the row with this key, oldest first.
    pub fn tables_of(&self, key: &str) -> impl DoubleEndedIterator<Item = &Table> {
        self.runs.iter().filter_map(move |run| run.table_of(key))
    }

    /// Notes that a step of a replay takes a GET in each of these tables, which come oldest first. In a single run
    /// the step would take one GET, so all but the newest run's are [avoidable](Run::avoidable_gets).
    pub(super) fn charge_runs<'a>(&self, tables: impl IntoIterator<Item = &'a Table>) {
        let mut ranks = tables.into_iter().map(|table| table.rank).peekable();
        while let Some(rank) = ranks.next() {
            if ranks.peek().is_some_and(|&next| next > rank)
                && let Ok(at) = self.runs.binary_search_by_key(&rank, Run::rank)
            {
                self.runs[at].2.fetch_add(1, Relaxed);
            }
        }
    }

    /// Whether the shard has been written to lately.
    pub fn is_active(&self, now: Timestamp) -> bool {
        self.runs
            .last()
            .is_some_and(|newest| now < newest.0[0].written + timing::SHARD_ACTIVE_WITHIN)
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes_in(self.range)).sum()
    }

    /// Every deletion that has left no tombstone came before this moment.
    pub fn forgotten(&self) -> LogicalTime {
        self.runs.first().map(|oldest| oldest.0[0].forgotten).unwrap_or_default()
    }

    /// Has the readers that earlier owners left behind count until this time, but for those that
    /// have been given a time already. Returns whether there may be any.
    pub fn await_readers(&mut self, until: Timestamp) -> bool {
        let has_readers = |table: &Table| table.tailed == TailState::Now;
        let mut has_any = false;
        for run in self.runs.iter_mut().filter(|run| run.0.iter().any(has_readers)) {
            let tables = Arc::make_mut(&mut run.0).iter_mut().filter(|table| has_readers(table));
            tables.for_each(|table| table.tailed = TailState::Until(until));
            has_any = true;
        }
        has_any
    }

    /// The rank for a run that stands for no batches of a WAL. It follows every run, and the moment `after`.
    ///
    /// Whoever adds such a run takes its rank from here, since two runs of one rank would be read as one.
    pub fn next_rank(&self, after: LogicalTime) -> LogicalTime {
        let last = self.runs.last().map_or(after, |run| run.rank().max(after));
        match last.batch.0.checked_add(1) {
            Some(batch) => LogicalTime { batch: BatchNo(batch), ..last },
            // Only the backups of earlier releases use up an epoch. Their restores skip far more than one.
            None => LogicalTime { epoch: last.epoch + 1, batch: BatchNo(1) },
        }
    }

    /// The manifest with `output` in the place of `inputs`, or at the end if there are none.
    pub fn with(&self, inputs: &[Run], output: Run) -> Self {
        assert!(output.is_well_formed(), "the tables are not one run");
        let mut runs = self.runs.clone();
        runs.retain(|run| !inputs.iter().any(|input| input.rank() == run.rank()));
        runs.insert(runs.partition_point(|run| run.rank() < output.rank()), output);
        assert!(runs.is_sorted_by(|a, b| a.rank() < b.rank()), "two runs share a rank");
        Self { range: self.range, runs }
    }

    /// A time that no change in the runs precedes, unless `watermark` covers it.
    pub(crate) fn earliest_change_after(&self, watermark: Watermark) -> Timestamp {
        let starts = self.runs.iter().map(|run| &run.tables()[0].changes.epoch_starts);
        let starts = starts.filter_map(|starts| starts.earliest_after(watermark.epoch));
        // A row whose time is 0 has no change.
        starts.fold(watermark.time, Timestamp::min).max(Timestamp(1))
    }

    /// Whether the runs may hold a change that `watermark` does not cover.
    pub fn has_changed_since(&self, watermark: Watermark) -> bool {
        let since = self.earliest_change_after(watermark);
        self.tables().any(|table| table.changes.latest >= since)
    }

    /// Whether a deletion that `watermark` does not cover may have lost its tombstone.
    pub fn has_forgotten_since(&self, watermark: Watermark) -> bool {
        let forgotten = self.runs.first().map(|oldest| oldest.tables()[0].changes.forgotten);
        forgotten >= Some(self.earliest_change_after(watermark))
    }
}
