//! Salvage: a compaction of all of a shard's runs that gives up whatever cannot be read.
//!
//! It loses a block at a time. Records that are known to be missing get an extent that says so,
//! and no sequence number that may have been given out is given out again.

use std::collections::BTreeSet;
use std::ops::Range;

use freshet_core::stream::{Origin, Settings};
use freshet_core::{LogicalTime, Seq, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};

use super::output::Output;
use super::{Compaction, CompactionOutput};
use crate::ReadError;
use crate::lsm::{Extent, LostRowEffects, RecordSource, Scan, ScannedStream};

/// How many sequence numbers a stream skips if its length is unknown. At a million records a
/// second, one run would have to span twelve days to hold more.
const SKIPPED_NUMBERS: u64 = 1 << 40;
const PARALLEL_CHECKS: usize = 16;

impl Compaction {
    /// The inputs must begin with the shard's oldest run. Every stream object is read as well.
    /// `report` is told of each loss, in words.
    pub async fn salvage(&self, report: impl Fn(String)) -> Result<CompactionOutput, ReadError> {
        let mut scan = Scan::salvage(&self.run_reader, self.seed, self.range, &self.inputs).await?;
        let (mut output, end) = (Output::new(self), self.inputs[self.inputs.len() - 1].rank());
        let now = self.run_reader.bucket().host().wall();
        output.forget_until(end);
        let added = async {
            while let Some(mut stream) = scan.next().await? {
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
        let added = added.await;
        output.finish(added).await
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
    if doubt.may_be_longer && !head.closed && !head.is_soft_deleted() {
        head.next = head.next.max(head.first) + SKIPPED_NUMBERS;
        head.touched = head.touched.max(now);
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
