//! Salvage: a compaction of all of a shard's runs that gives up whatever cannot be read.
//!
//! It loses a block at a time. Records that are known to be missing get an extent that says so,
//! and no sequence number that may have been given out is given out again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;

use freshet_core::stream::{Origin, Settings, StreamHead};
use freshet_core::{LogicalTime, Seq, Timestamp};
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};

use super::output::Output;
use super::{Compaction, CompactionOutput};
use crate::lsm::{Extent, LostRowEffects, RecordSource, Run, Scan, ScannedStream, Table};
use crate::{ReadError, keys, timing};

const PARALLEL_CHECKS: usize = 16;

impl Compaction {
    /// The inputs must begin with the shard's oldest run. Every stream object is read as well.
    /// `report` is told of each loss, in words.
    pub async fn salvage(&self, report: impl Fn(String)) -> Result<CompactionOutput, ReadError> {
        let (mut output, end) = (Output::new(self), self.inputs[self.inputs.len() - 1].rank());
        let now = self.run_reader.bucket().host().wall();
        output.forget_until(end);
        let add_all = async {
            let mut scan =
                Scan::salvage(&self.run_reader, self.seed, self.range, &self.inputs).await?;
            while let Some(mut stream) = scan.next().await? {
                complete_unreferenced_deletion(&mut stream, end);
                if !matches!(stream.head.origin, Origin::Deleted { .. }) {
                    let mut losses = repair_head(&mut stream, scan.doubt(), end, now);
                    self.drop_unreadable(&mut stream).await?;
                    let holes = mark_holes(&mut stream).into_iter();
                    losses.extend(holes.map(|it| format!("lost records {}..{}", it.start, it.end)));
                    losses.iter().for_each(|loss| report(format!("{} {loss}", stream.name)));
                }
                output.add_from(&mut scan, stream).await?;
            }
            scan.skipped().for_each(|rows| report(format!("lost {rows}")));
            Ok(())
        };
        let added = match select(pin!(add_all), pin!(self.until_an_input_keeps_failing())).await {
            Either::Left((added, _)) => added,
            Either::Right((error, _)) => Err(error),
        };
        output.finish(added).await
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
        };
        let bucket = self.run_reader.bucket();
        ReadError::Unavailable(
            bucket.until_one_keeps_failing(is_input, timing::READ_PATIENCE).await,
        )
    }

    async fn drop_unreadable(&self, stream: &mut ScannedStream) -> Result<(), ReadError> {
        let (bucket, hash, id) =
            (&self.run_reader.bucket_for_compaction(), stream.hash, stream.head.id);
        let mut objects = stream.object_keys();
        let check = |source: RecordSource| async move {
            match source.clone().check(bucket, hash, id).await {
                Err(error) if error.is_damage() => Ok(None),
                checked => checked.map(|()| Some(source)),
            }
        };
        let checks = stream::iter(std::mem::take(&mut stream.sources)).map(check);
        let checked: Vec<_> = checks.buffered(PARALLEL_CHECKS).boxed().try_collect().await?;
        stream.sources = checked.into_iter().flatten().collect();
        let left = BTreeSet::from_iter(stream.object_keys());
        objects.retain(|key| !left.contains(key));
        stream.superseded.extend(objects);
        Ok(())
    }
}

/// Turns a soft-deleted stream into a tombstone if its fork references are all lost. Only the drop of
/// the last reference would do that otherwise, and a fork without a reference can read nothing of it.
fn complete_unreferenced_deletion(stream: &mut ScannedStream, end: LogicalTime) {
    if stream.head.is_soft_deleted() && stream.head.fork_refs().next().is_none() {
        let StreamHead { id, touched, changed, .. } = stream.head;
        let origin = Origin::Deleted { cleared: end };
        stream.superseded.extend(stream.object_keys());
        stream.sources.clear();
        stream.head = StreamHead { id, origin, touched, changed, ..StreamHead::default() };
    }
}

/// Makes up for what lost rows did to the head, and says what could not be known.
fn repair_head(
    stream: &mut ScannedStream,
    doubt: LostRowEffects,
    end: LogicalTime,
    now: Timestamp,
) -> Vec<String> {
    let (head, mut losses) = (&mut stream.head, Vec::new());
    if head.origin == Origin::Earlier {
        head.origin = Origin::Created { settings: Settings::default(), cleared: end };
        losses.push("lost its settings".to_owned());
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

/// Adds an extent for each range of records that the stream should have and does not, and returns
/// those ranges.
fn mark_holes(stream: &mut ScannedStream) -> Vec<Range<Seq>> {
    let (head, mut holes) = (&stream.head, Vec::new());
    let (kept, mut next) = (head.kept(), head.fork_point());
    let sources = std::mem::take(&mut stream.sources).into_iter().map(Some);
    for source in sources.chain([None]) {
        let extent = source.as_ref().map(|source| &source.extent);
        let (start, latest) =
            extent.map_or((head.next, head.touched), |it| (it.records.start, it.latest));
        for hole in kept.within(&(next..start)) {
            stream
                .sources
                .push(RecordSource { extent: Extent::lost(hole.clone(), latest), block: None });
            holes.push(hole);
        }
        next = extent.map_or(next, |it| it.records.end.max(next));
        stream.sources.extend(source);
    }
    holes
}
