//! A change feed misses no change, and gives each stream's records in order.
//!
//! Whether the records are the right ones is checked like any read. Enter each change in the history
//! too, as a read that began at time 0.

use std::ops::Range;
use std::sync::Arc;

use crate::lives::Life;
use crate::sighting::Sighting;
use crate::{Breach, Micros, Operation, Promise, Reply};

/// What one reader has had from a feed, over all of its connections. What it had after a position from
/// which it then resumed is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedHistory {
    pub prefix: String,
    pub with_records: bool,
    /// When the first position arrived, if the feed was to have only the changes from then on.
    pub began: Option<Micros>,
    /// Whether several workers shared it. One that has lost its lease may deliver old changes late.
    pub is_shared: bool,
    /// Whether the reader was warned that some deletions are no longer known.
    pub has_forgotten_deletions: bool,
    /// In the order of their arrival.
    pub changes: Vec<FeedChange>,
    /// For each time that the feed caught up: from when it was opened until it said so.
    pub catch_ups: Vec<Range<Micros>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedChange {
    pub stream: Arc<str>,
    pub arrived: Micros,
    pub id: u64,
    /// The numbers of its records. If it has none, this is empty and at the stream's tail.
    pub records: Range<u64>,
    pub closed: bool,
    pub deleted: bool,
}

/// Checks what `feed` has said of the one name that `operations` and `lives` are about.
pub fn check(feed: &FeedHistory, operations: &[&Operation], lives: &[Life]) -> Result<(), Breach> {
    let name = &operations[0].stream;
    if !name.starts_with(&feed.prefix) {
        return Ok(());
    }
    let changes = Vec::from_iter(feed.changes.iter().filter(|change| change.stream == *name));
    for life in lives {
        let Some((id, _)) = life.extent.id else { continue };
        let own = Vec::from_iter(changes.iter().copied().filter(|change| change.id == id));
        check_order(life, &own)?;
        for catch_up in feed.catch_ups.iter().filter(|it| it.end < life.extent.alive_at()) {
            check_writes(feed, life, arrived_by(&own, catch_up.end), catch_up)?;
        }
    }
    for catch_up in feed.catch_ups.iter().filter(|_| !feed.has_forgotten_deletions) {
        let changes = arrived_by(&changes, catch_up.end);
        let deletions = operations.iter().filter(|op| op.reply == Reply::Deleted);
        for deletion in deletions.filter(|op| op.end < catch_up.start) {
            check_deletion(feed, lives, changes, deletion)?;
        }
    }
    Ok(())
}

fn arrived_by<'a>(changes: &'a [&'a FeedChange], time: Micros) -> &'a [&'a FeedChange] {
    &changes[..changes.partition_point(|change| change.arrived <= time)]
}

/// A record from which on none had been trimmed by `time`.
fn kept_from(life: &Life, time: Micros) -> u64 {
    let later = life.sightings.iter().filter(|seen| seen.op.start > time);
    later.map(|seen| seen.first.before).min().unwrap_or(u64::MAX)
}

fn check_order(life: &Life, changes: &[&FeedChange]) -> Result<(), Breach> {
    let mut reached = None;
    for change in changes {
        if change.deleted && change.arrived < life.extent.alive_at() {
            let what = format!("a feed told of the deletion of a stream that lived on: {change:?}");
            return Err(Promise::P1.broken(what, &[life.extent.latest]));
        }
        let Range { start, end } = change.records;
        if let Some(reached) = reached
            && reached < start
            && start < end
            && kept_from(life, change.arrived) < start
        {
            let what = format!("a feed skipped from record {reached} to {change:?}");
            return Err(Promise::P2.broken(what, &[life.extent.latest]));
        }
        reached = reached.max((start < end).then_some(end));
    }
    Ok(())
}

/// `changes` must show all that was known of a stream that outlived `catch_up`, when that began.
fn check_writes(
    feed: &FeedHistory,
    life: &Life,
    changes: &[&FeedChange],
    catch_up: &Range<Micros>,
) -> Result<(), Breach> {
    let is_due = |seen: &&Sighting| {
        let is_write = seen.stored() || seen.op.created().is_some();
        seen.op.end < catch_up.start
            && feed.began.is_none_or(|began| is_write && began < seen.op.start)
    };
    let shown = changes.iter().map(|change| (change.records.end, u64::from(change.closed))).max();
    let kept_from = kept_from(life, catch_up.end);
    for seen in life.sightings.iter().filter(is_due) {
        let end = seen.next.after;
        let stored =
            if seen.stored() && feed.with_records { seen.op.marks_sent().len() as u64 } else { 0 };
        let mut records = end.saturating_sub(stored).max(kept_from)..end;
        let is_shown = |record| changes.iter().any(|change| change.records.contains(&record));
        if shown < Some((end, seen.closed.after)) || !records.all(is_shown) {
            let what = format!(
                "a feed caught up during {catch_up:?}, but missed this. It gave {changes:?}"
            );
            return Err(Promise::P3.broken(what, &[seen.op]));
        }
    }
    Ok(())
}

/// `changes` must show that the streams which had the name before `deletion` are gone.
fn check_deletion(
    feed: &FeedHistory,
    lives: &[Life],
    changes: &[&FeedChange],
    deletion: &Operation,
) -> Result<(), Breach> {
    let is_missed = match changes.last() {
        None => feed.began.is_some_and(|began| began < deletion.start),
        Some(last) if last.arrived < deletion.start => !last.deleted,
        Some(last) => {
            let older = lives.iter().filter(|life| life.extent.born_by() < deletion.start);
            let is_older = older.filter_map(|life| life.extent.id).any(|(id, _)| id == last.id);
            is_older && !last.deleted && !feed.is_shared
        }
    };
    if is_missed {
        let what = format!("a feed missed a deletion. Its last word was {:?}", changes.last());
        return Err(Promise::P3.broken(what, &[deletion]));
    }
    Ok(())
}
