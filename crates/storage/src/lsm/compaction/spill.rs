//! Moving one stream's records into new stream objects, from tables and from its old objects.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::codec::DecodeError;
use freshet_core::stream::fork::KeptRecords;
use freshet_core::{Seq, Span};
use freshet_host::Event;
use futures::TryStreamExt;

use super::Compaction;
use super::portion::Portion;
use super::spill_policy::SpillPlan;
use crate::ReadError;
use crate::lsm::{
    Extent, Piece, RecordBlocks, RecordSource, StreamObjectWriter, TableSizes, decode_spans, load,
};

pub(super) struct Spill {
    objects: StreamObjectWriter,
    sizes: TableSizes,
    portion: Portion,
    plan: SpillPlan,
}

#[derive(Default)]
pub(super) struct Spilled {
    /// Where the stream's records before [`SpillPlan::until`] are now, in order.
    pub extents: Vec<Extent>,
    pub created: Vec<String>,
    pub retired: Vec<String>,
    /// Why a stream object was left as it is.
    pub damage: Option<ReadError>,
}

impl Spill {
    pub fn new(compaction: &Compaction, mut portion: Portion, plan: SpillPlan) -> Self {
        portion.sources.retain(|source| source.extent.records.start < plan.until);
        if plan.joins_objects {
            compaction.run_reader.bucket().host().note(Event::StreamObjectsJoined);
        }
        let objects = StreamObjectWriter {
            bucket: compaction.run_reader.bucket_for_compaction(),
            lease: compaction.lease.clone(),
            hash: portion.hash,
            stream: portion.head.id,
        };
        Self { objects, sizes: compaction.sizes, portion, plan }
    }

    fn moves(&self, source: &RecordSource) -> bool {
        source.extent.object.is_none_or(|object| self.plan.rewritten.contains(&object))
    }

    /// How much it moves.
    pub fn bytes(&self) -> usize {
        self.portion.sources.iter().filter(|s| self.moves(s)).map(|s| s.extent.bytes()).sum()
    }

    /// A stream object that is damaged is not rewritten, so it holds up no compaction.
    pub async fn run(mut self) -> Result<Spilled, ReadError> {
        let mut spilled = Spilled::default();
        while let Err(error) = self.rewrite(&mut spilled).await {
            self.objects.lease.note_deleted(&spilled.created);
            self.objects.bucket.delete(&std::mem::take(&mut spilled.created)).await;
            if !error.is_damage() || !self.leave_damaged_objects().await? {
                return Err(error);
            }
            spilled.damage = Some(error);
        }
        Ok(spilled)
    }

    /// Returns whether any of the objects to be rewritten was damaged.
    async fn leave_damaged_objects(&mut self) -> Result<bool, ReadError> {
        let before = self.plan.rewritten.len();
        for source in &self.portion.sources {
            if let Some(object) = source.extent.object.filter(|it| self.plan.rewritten.contains(it))
            {
                match source
                    .clone()
                    .check(&self.objects.bucket, self.portion.hash, self.portion.head.id)
                    .await
                {
                    Err(error) if error.is_damage() => _ = self.plan.rewritten.remove(&object),
                    checked => checked?,
                }
            }
        }
        Ok(self.plan.rewritten.len() < before)
    }

    async fn rewrite(&self, spilled: &mut Spilled) -> Result<(), ReadError> {
        let sources = self.portion.sources.iter().cloned();
        let (moving, staying): (Vec<_>, Vec<_>) = sources.partition(|source| self.moves(source));
        spilled.extents = staying.into_iter().map(|source| source.extent).collect();
        spilled.retired =
            self.plan.rewritten.iter().map(|&object| self.objects.key(object)).collect();
        let (kept, empty) =
            (self.portion.head.kept(), || RecordBlocks::new(self.sizes.stream_block_bytes));
        let mut blocks = empty();
        let mut loads = load(&self.objects.bucket, self.portion.hash, self.portion.head.id, moving);
        while let Some((extent, block)) = loads.try_next().await? {
            let mut start = extent.records.start;
            let end = extent.records.end.min(self.plan.until);
            while start < end {
                let is_full = blocks.bytes() >= self.sizes.object_bytes;
                if is_full || self.plan.cuts.contains(&start) {
                    self.upload(std::mem::replace(&mut blocks, empty()), spilled).await;
                }
                let next_cut = self.plan.cuts.range(start + 1..end).next().copied().unwrap_or(end);
                copy(&extent, &(start..next_cut), &block, &kept, &mut blocks)?;
                start = next_cut;
            }
        }
        self.upload(blocks, spilled).await;
        spilled.extents.sort_by_key(|extent| extent.records.start);
        Ok(())
    }

    async fn upload(&self, blocks: RecordBlocks, spilled: &mut Spilled) {
        if blocks.bytes() == 0 {
            return;
        }
        let (key, extents) = self.objects.upload(blocks).await;
        spilled.extents.extend(extents);
        spilled.created.push(key);
    }
}

/// Copies those records in a `part` of an extent that are kept.
pub(super) fn copy(
    extent: &Extent,
    part: &Range<Seq>,
    block: &Bytes,
    kept: &KeptRecords,
    to: &mut RecordBlocks,
) -> Result<(), DecodeError> {
    if *part == extent.records && kept.has_all(part) {
        to.add(Piece::of_extent(extent, block)?);
        return Ok(());
    }
    let clip = |span: Span| span.starting_at(part.start)?.ending_at(part.end);
    let spans = decode_spans(extent, block)?.into_iter().filter_map(clip);
    spans.flat_map(|span| kept.parts_of(span)).for_each(|span| to.add_span(&span));
    Ok(())
}
