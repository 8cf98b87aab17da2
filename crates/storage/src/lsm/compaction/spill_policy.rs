//! Which of a stream's records a compaction moves into new stream objects. No I/O.
//!
//! Records in a run are written again whenever any stream of the shard has to leave it. Records in a
//! stream object stay put, but the object costs a PUT. This is the ski rental problem (Karlin et al.,
//! "Competitive Snoopy Caching"): a stream buys an object once its rewrites have cost as much as one.

use std::collections::BTreeSet;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use freshet_core::{ObjectId, Seq, Timestamp};

use super::packs::PackPolicy;
use super::portion::Portion;
use crate::keys;
use crate::lsm::{Extent, Piece, RecordSource};

/// Small objects are joined once a stream has this many in a row, so that a byte is rewritten about
/// once on its way into an object that is not small.
const JOIN_AT: usize = 8;

/// All sizes are of records before compression.
#[derive(Clone, Copy, Debug)]
pub struct SpillPolicy {
    /// The bytes of rewriting that one stream object is worth.
    pub stream_object_bytes: usize,
    /// A stream object below this size is to be joined with its neighbours.
    pub small_object_bytes: usize,
    /// How often a shard's oldest run is rewritten while streams are being deleted.
    pub rewrite_interval: Duration,
    /// For the streams that are too short for objects of their own.
    pub packs: PackPolicy,
}

/// What goes into a stream's new objects.
pub(super) struct SpillPlan {
    /// The records in tables that come before this one move. No object has this or a later one.
    pub until: Seq,
    /// The old objects whose records move too.
    pub rewritten: BTreeSet<ObjectId>,
    /// The records that begin a new object. Each follows records that will be trimmed earlier, or
    /// that stay where they are, so that a trim deletes whole objects and rewrites none.
    pub cuts: BTreeSet<Seq>,
    pub joins_objects: bool,
}

impl SpillPolicy {
    /// A policy that goes by size alone, and joins and packs nothing.
    pub fn by_size(stream_object_bytes: usize) -> Self {
        Self {
            stream_object_bytes,
            small_object_bytes: 0,
            rewrite_interval: Duration::MAX,
            packs: PackPolicy::default(),
        }
    }

    /// Plans the stream's new objects if it needs any. `rewritten` are its objects that are trimmed in part.
    /// Only a compaction `from_oldest` charges records for their age, since no other sees them all.
    pub(super) fn plan(
        &self,
        portion: &Portion,
        mut rewritten: BTreeSet<ObjectId>,
        from_oldest: bool,
        now: Timestamp,
    ) -> Option<SpillPlan> {
        let cohorts = portion.head.cohorts.starts_and_deadlines();
        let mut cuts = BTreeSet::from_iter(cohorts.map(|(start, _)| start));
        let joined = self.objects_to_join(&portion.sources, &cuts);
        let joins_objects = !joined.is_empty();
        rewritten.extend(joined);

        let due = self.due_until(portion, from_oldest, now);
        if due.is_none() && rewritten.is_empty() {
            return None;
        }
        let mut until = due.unwrap_or_default();
        for RecordSource { extent, .. } in &portion.sources {
            let Some(object) = extent.object else { continue };
            until = until.max(extent.records.end);
            cuts.extend((!rewritten.contains(&object)).then_some(extent.records.end));
        }
        Some(SpillPlan { until, rewritten, cuts, joins_objects })
    }

    /// The record before which the stream's records should leave the tables, if any should.
    fn due_until(&self, portion: &Portion, from_oldest: bool, now: Timestamp) -> Option<Seq> {
        let price = self.stream_object_bytes.max(1) as f64;
        let in_tables = portion.sources.iter().filter(|source| source.extent.object.is_none());
        let end = in_tables.clone().next_back()?.extent.records.end;
        let cohorts = Vec::from_iter(portion.head.cohorts.starts_and_deadlines());
        let newest_start = cohorts.last().map_or(Seq(0), |&(start, _)| start);
        let bytes_of = |records: Range<Seq>| -> f64 {
            in_tables.clone().map(|it| bytes_within(&it.extent, records.clone())).sum()
        };
        let aged_cost = |source: &RecordSource| {
            bytes_within(&source.extent, newest_start..end) * self.writes_in(mean_age(source, now))
        };
        if bytes_of(newest_start..end) >= price
            || from_oldest && in_tables.clone().map(aged_cost).sum::<f64>() >= price
        {
            return Some(end);
        }
        // An earlier cohort will not grow, and it is known how long it will stay.
        if from_oldest
            && let [.., (start, deadline), _] = cohorts[..]
            && bytes_of(start..newest_start) * self.writes_in(deadline.since(now)) >= price
        {
            return Some(newest_start);
        }
        // A compaction holds all of a stream's records that are in tables. So those of any cohort leave
        // once they are worth an object, and so do those before the first, which forks may keep.
        let ends = cohorts.iter().map(|&(start, _)| start);
        let earlier = iter::once(Seq(0)).chain(ends.clone()).zip(ends);
        earlier.filter(|&(start, end)| bytes_of(start..end) >= price).map(|(_, end)| end).last()
    }

    /// How often a record is written if it stays in tables for so long.
    fn writes_in(&self, time: Duration) -> f64 {
        1.0 + time.as_millis() as f64 / self.rewrite_interval.as_millis().max(1) as f64
    }

    /// The small objects of which there are enough in a row, with no cut between them.
    fn objects_to_join(&self, sources: &[RecordSource], cuts: &BTreeSet<Seq>) -> Vec<ObjectId> {
        let mut joined = Vec::new();
        let mut row = Vec::new();
        let mut end_row = |row: &mut Vec<ObjectId>| {
            if row.len() >= JOIN_AT {
                joined.append(row);
            }
            row.clear();
        };
        for same_object in sources.chunk_by(|a, b| a.extent.object == b.extent.object) {
            let first = &same_object[0].extent;
            let Some(object) = first.object else { continue };
            let bytes: usize = same_object.iter().map(|source| source.extent.bytes()).sum();
            let is_small = bytes < self.small_object_bytes && first.stream_object().is_some();
            if !is_small || cuts.contains(&first.records.start) {
                end_row(&mut row);
            }
            row.extend(is_small.then_some(object));
        }
        end_row(&mut row);
        joined
    }
}

/// Drops the extents that nobody can read, and supersedes the objects that had no others. Returns the
/// objects that are trimmed only in part.
pub(super) fn drop_trimmed(portion: &mut Portion) -> BTreeSet<ObjectId> {
    let kept = portion.head.kept();
    let extents = portion.sources.iter().map(|source| &source.extent);
    let trimmed = extents.filter(|extent| !kept.has_all(&extent.records));
    let mut emptied = BTreeSet::from_iter(trimmed.filter_map(Extent::stream_object));
    portion.sources.retain(|source| kept.has_any(&source.extent.records));
    let left = portion.sources.iter().filter_map(|source| source.extent.object);
    let partly_trimmed = left.filter(|object| emptied.remove(object)).collect();
    let key = |object| keys::stream_object(portion.hash, portion.head.id, object);
    portion.superseded.extend(emptied.into_iter().map(key));
    partly_trimmed
}

/// About how many of the extent's bytes belong to these records.
fn bytes_within(extent: &Extent, records: Range<Seq>) -> f64 {
    let Range { start, end } = extent.records;
    let shared = end.min(records.end).0.saturating_sub(start.max(records.start).0);
    extent.bytes() as f64 * shared as f64 / end.0.saturating_sub(start.0).max(1) as f64
}

/// The mean of the ages of the first and the last record in a table's extent.
fn mean_age(RecordSource { extent, block }: &RecordSource, now: Timestamp) -> Duration {
    let raw = block.as_ref().and_then(|block| block.raw().ok());
    let earliest = raw.and_then(|raw| Piece::of_extent(extent, &raw).ok()?.earliest());
    now.since(Timestamp(extent.latest.0.midpoint(earliest.unwrap_or(extent.latest).0)))
}
