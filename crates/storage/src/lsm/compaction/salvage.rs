//! Salvage: a compaction of all of a shard's runs that gives up whatever cannot be read.
//!
//! It loses a block at a time. Records that are known to be missing get an extent that says so,
//! and no sequence number that may have been given out is given out again. A repair is the same but for the cause: it sorts runs
//! that are out of order, and gives up nothing that it cannot read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;

use freshet_core::stream::fork::KeptRecords;
use freshet_core::stream::{Origin, StreamHead};
use freshet_core::{ClusterLife, Era, Seq, Timestamp};
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};

use super::output::Output;
use super::portion::OpenStream;
use super::{Compaction, CompactionOutput};
use crate::lsm::{
    Extent, ExtentPage, LostRowEffects, Manifest, RecordSource, Run, RunOrder, Scan, ScannedStream,
    Table,
};
use crate::{ReadError, keys, timing};

const PARALLEL_CHECKS: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum UnreadableRecords {
    GiveUp,
    /// Those in a table fail the compaction.
    Keep,
}

impl Compaction {
    /// The inputs must begin with the shard's oldest run. Every stream object and pack is read as well.
    /// `report` is told of each loss, in words. The cluster's `life` is `None` if release 0.1.0 has created it.
    pub async fn salvage(
        &self,
        life: Option<ClusterLife>,
        report: impl Fn(String),
    ) -> Result<CompactionOutput, ReadError> {
        let Self { run_reader, seed, range, inputs, .. } = self;
        let mut output = Output::new(self);
        output.forget_until(inputs[inputs.len() - 1].rank());
        let add_all = async {
            let manifest = Manifest { range: *range, runs: inputs.clone() };
            let scan = match RunOrder::of(run_reader, *seed, &manifest).await? {
                RunOrder::NeedsRepair => {
                    Scan::repair(run_reader, *seed, *range, inputs, true).await
                }
                RunOrder::Sorted | RunOrder::Unknown => {
                    Scan::salvage(run_reader, *seed, *range, inputs).await
                }
            };
            self.add_all(&mut output, scan?, UnreadableRecords::GiveUp, life.is_none(), report)
                .await
        };
        let added = match select(pin!(add_all), pin!(self.until_an_input_keeps_failing())).await {
            Either::Left((added, _)) => added,
            Either::Right((error, _)) => Err(error),
        };
        output.finish(added).await
    }

    /// Sorts all of a shard's runs, which [need it](RunOrder::NeedsRepair), into one. `report` is told of each loss.
    /// The objects that the output no longer refers to are left for the sweeps.
    pub async fn repair(&self, report: impl Fn(String)) -> Result<CompactionOutput, ReadError> {
        let Self { run_reader, seed, range, inputs, .. } = self;
        let scan = Scan::repair(run_reader, *seed, *range, inputs, false).await?;
        let mut output = Output::new(self);
        // Only a restored cluster needs a repair, and that has a life.
        let added = self.add_all(&mut output, scan, UnreadableRecords::Keep, false, report).await;
        output.finish(added).await
    }

    async fn add_all(
        &self,
        output: &mut Output<'_>,
        mut scan: Scan<'_>,
        unreadable: UnreadableRecords,
        lacks_life: bool,
        report: impl Fn(String),
    ) -> Result<(), ReadError> {
        let now = self.run_reader.bucket().host().wall();
        while let Some(mut stream) = scan.next().await? {
            let mut losses = scan.take_losses();
            self.complete_unreferenced_deletion(&mut stream.head, now);
            // Such a row is all that is left of a deletion, or of a stream that has no other.
            if stream.head.only_releases() && stream.head.fork_links.is_none() {
                output.discard_from(&mut scan).await?;
                continue;
            }
            if scan.doubt().may_have_released && !stream.head.kept_streams().is_empty() {
                scan.release_kept(&mut stream.head);
                losses.push("can no longer have its deletions undone".to_owned());
            }
            let name = stream.name.clone();
            // An upgrade by release 0.2.0 began no era, so in such a cluster any stream may be older.
            let (id, era) = (stream.head.id, self.lease.node().era());
            let may_be_of_0_1_0 = era.has_upgraded(id) || lacks_life && id.node.era() == Era(0);
            if !matches!(stream.head.origin, Origin::Deleted { .. }) {
                losses.extend(repair_head(&mut stream, scan.doubt(), may_be_of_0_1_0, now));
            }
            let mut stream = OpenStream::new(stream);
            let holes =
                self.add_readable(output, &mut scan, &mut stream, unreadable).await?.into_iter();
            while let Some(kept) = scan.next_kept(&stream.scanned)? {
                let (id, mut kept) = (kept.head.id, OpenStream::kept(kept));
                let holes = self.add_readable(output, &mut scan, &mut kept, unreadable).await?;
                let describe = |it: Range<Seq>| {
                    format!("lost records {}..{} of its deleted stream {id}", it.start, it.end)
                };
                losses.extend(holes.into_iter().map(describe));
            }
            output.add_producers(&mut scan, &stream.scanned).await?;
            losses.extend(holes.map(|it| format!("lost records {}..{}", it.start, it.end)));
            losses.iter().for_each(|loss| report(format!("{name} {loss}")));
        }
        scan.skipped().for_each(|rows| report(format!("lost {rows}")));
        Ok(())
    }

    /// Turns a soft-deleted stream into a tombstone if its fork references are all lost. Only the drop of
    /// the last reference would do that otherwise, and a fork without a reference can read nothing of it.
    ///
    /// A fork of release 0.1.0 names only its source. So the tombstone keeps the names of the further ancestors, for
    /// the repair that follows.
    fn complete_unreferenced_deletion(&self, head: &mut StreamHead, now: Timestamp) {
        if !head.is_soft_deleted() || head.fork_refs().next().is_some() {
            return;
        }
        let StreamHead { id, touched, changed, .. } = *head;
        let origin = Origin::Deleted { cleared: self.inputs[self.inputs.len() - 1].rank() };
        let undo = head.undo.take();
        let mut tombstone =
            StreamHead { id, origin, touched, changed, undo, ..StreamHead::default() };
        if let Some(lineage) = head.lineage() {
            tombstone.name_ancestors(lineage);
            tombstone.touched = touched.max(now);
        }
        *head = tombstone;
    }

    /// Returns once the store has failed one of the shard's objects for as long as a client's read
    /// is retried. Such an object may be sound, so it is not given up. The salvage is, since the
    /// shard takes no changes meanwhile.
    async fn until_an_input_keeps_failing(&self) -> ReadError {
        let tables = self.inputs.iter().flat_map(Run::tables);
        let run_objects = BTreeSet::from_iter(tables.map(Table::object_key));
        let is_input = |key: &str| {
            run_objects.contains(key)
                || keys::parse_stream_hash(key).is_some_and(|hash| self.range.contains(hash))
                || keys::parse_pack(key).is_some_and(|(shard, _)| shard.contains(self.range.start))
        };
        let bucket = self.run_reader.bucket();
        ReadError::Unavailable(
            bucket.until_one_keeps_failing(is_input, timing::READ_PATIENCE).await,
        )
    }

    /// Adds the stream without the records that cannot be read, and returns the ranges that are missing.
    async fn add_readable(
        &self,
        output: &mut Output<'_>,
        scan: &mut Scan<'_>,
        stream: &mut OpenStream,
        unreadable: UnreadableRecords,
    ) -> Result<Vec<Range<Seq>>, ReadError> {
        let mut holes = Holes::new(&stream.scanned.head);
        let is_tombstone = matches!(stream.scanned.head.origin, Origin::Deleted { .. });
        while let Some(mut page) = scan.next_own_extents().await? {
            if !page.is_superseded && !is_tombstone {
                let count = page.sources.len();
                if unreadable == UnreadableRecords::GiveUp {
                    self.drop_unreadable(&mut page).await?;
                }
                if page.sources.len() < count {
                    output.note_orphans();
                }
                page.sources = holes.mark_among(page.sources);
            }
            output.add_extents(stream, page).await?;
        }
        let head = &stream.scanned.head;
        if !is_tombstone {
            holes.mark_before(head.next, head.touched, &mut stream.sources);
        }
        output.end_stream(stream).await?;
        Ok(holes.found)
    }

    async fn drop_unreadable(&self, page: &mut ExtentPage) -> Result<(), ReadError> {
        let (bucket, hash, id) = (&self.run_reader.bucket_for_compaction(), page.hash, page.stream);
        let check = |source: RecordSource| async move {
            match source.clone().check(bucket, hash, id).await {
                Err(error) if error.is_loss() => Ok(None),
                checked => checked.map(|()| Some(source)),
            }
        };
        let checks = stream::iter(std::mem::take(&mut page.sources)).map(check);
        let checked: Vec<_> = checks.buffered(PARALLEL_CHECKS).boxed().try_collect().await?;
        page.sources = checked.into_iter().flatten().collect();
        Ok(())
    }
}

/// Makes up for what lost rows did to the head, and says what could not be known.
fn repair_head(
    stream: &mut ScannedStream,
    doubt: LostRowEffects,
    may_be_of_0_1_0: bool,
    now: Timestamp,
) -> Vec<String> {
    let (head, mut losses) = (&mut stream.head, Vec::new());
    if !head.is_fresh_start() {
        // A time later than the true one would tell the stream's producers that it has been deleted.
        let cleared = head.cleared().unwrap_or(doubt.cleared);
        let settings = head.latest_settings().cloned();
        losses.extend(settings.is_none().then(|| "lost its settings".to_owned()));
        head.origin = Origin::Created { settings: settings.unwrap_or_default(), cleared };
        // A fork's later rows have its lineage, but not its first record, and perhaps not its length.
        if let Some(inherited) = head.lineage().map(|it| it.fork_ref.records.clone()) {
            head.first = head.first.max(inherited.start);
            head.next = head.next.max(inherited.end);
        } else if may_be_of_0_1_0 {
            // Release 0.1.0 wrote a fork's lineage only with its creation.
            head.mark_as_untraced();
            losses.push("may be a fork, so erasures will name it".to_owned());
        }
    }
    // A fork shows how long its source was, even if the source's last writes are lost.
    head.next =
        head.fork_refs().map(|(_, fork_ref)| fork_ref.records.end).fold(head.next, Seq::max);
    if doubt.may_be_longer {
        head.absorb(head.after_lost_changes(now));
    }
    if doubt.may_be_deleted && !head.is_soft_deleted() {
        losses.push("is kept, but may have been deleted".to_owned());
    }
    losses
}

/// The ranges of records that a stream should have and does not. Each gets an extent that says so.
struct Holes {
    kept: KeptRecords,
    /// The end of the extents so far.
    next: Seq,
    found: Vec<Range<Seq>>,
}

impl Holes {
    fn new(head: &StreamHead) -> Self {
        Self { kept: head.kept(), next: head.fork_point(), found: Vec::new() }
    }

    /// The stream's next extents, with those of the holes before and between them.
    fn mark_among(&mut self, sources: Vec<RecordSource>) -> Vec<RecordSource> {
        let mut marked = Vec::new();
        for source in sources {
            let Extent { records, latest, .. } = &source.extent;
            self.mark_before(records.start, *latest, &mut marked);
            self.next = self.next.max(records.end);
            marked.push(source);
        }
        marked
    }

    /// Adds the extents of the holes that follow the extents so far, up to `end`.
    fn mark_before(&mut self, end: Seq, latest: Timestamp, sources: &mut Vec<RecordSource>) {
        for hole in self.kept.within(&(self.next..end)) {
            sources.push(RecordSource { extent: Extent::lost(hole.clone(), latest), block: None });
            self.found.push(hole);
        }
    }
}
