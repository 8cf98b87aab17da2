//! Moving one stream's records into stream objects, and joining those that are small.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_core::ObjectId;
use freshet_core::codec::DecodeError;
use freshet_core::stream::fork::KeptRecords;
use freshet_host::Event;
use futures::TryStreamExt;

use super::Compaction;
use crate::ReadError;
use crate::lsm::{
    Extent, Piece, RecordBlocks, RecordSource, ScannedStream, StreamObjectWriter, TableSizes,
    decode_spans, load,
};

/// Small objects are joined once a stream has this many, so that a byte is rewritten about once
/// on its way into an object that is not small.
const JOIN_AT: usize = 8;

pub(super) struct Spill {
    objects: StreamObjectWriter,
    sizes: TableSizes,
    stream: ScannedStream,
    /// The stream objects to be rewritten, along with all that is still in tables.
    rewritten: BTreeSet<ObjectId>,
}

#[derive(Default)]
pub(super) struct Spilled {
    /// Where all of the stream's records are now, in order.
    pub extents: Vec<Extent>,
    pub created: Vec<String>,
    pub retired: Vec<String>,
    /// Why a stream object was left as it is.
    pub damage: Option<ReadError>,
}

/// Drops the extents that nobody can read. If the stream needs a new object, says which of
/// its old ones go into that.
pub(super) fn plan(
    compaction: &Compaction,
    stream: &mut ScannedStream,
) -> Option<BTreeSet<ObjectId>> {
    let kept = stream.head.kept();
    let (mut in_tables, mut objects) = (0, BTreeMap::<ObjectId, u64>::new());
    let mut rewritten = BTreeSet::new();
    for RecordSource { extent, .. } in stream.sources.iter().filter(|it| !it.extent.is_lost()) {
        match extent.object {
            None if kept.has_any(&extent.records) => in_tables += extent.bytes(),
            None => {}
            Some(object) => {
                *objects.entry(object).or_default() += u64::from(extent.block.stored_bytes);
                rewritten.extend((!kept.has_all(&extent.records)).then_some(object));
            }
        }
    }
    objects.retain(|_, bytes| *bytes < compaction.sizes.small_object_bytes() as u64);
    if objects.len() >= JOIN_AT {
        compaction.run_reader.bucket().host().note(Event::StreamObjectsJoined);
        rewritten.extend(objects.into_keys());
    }
    stream.sources.retain(|source| kept.has_any(&source.extent.records));
    (!rewritten.is_empty() || in_tables >= compaction.stream_object_bytes.max(1))
        .then_some(rewritten)
}

impl Spill {
    pub fn new(
        compaction: &Compaction,
        stream: ScannedStream,
        rewritten: BTreeSet<ObjectId>,
    ) -> Self {
        let objects = StreamObjectWriter {
            bucket: compaction.run_reader.bucket_for_compaction(),
            lease: compaction.lease.clone(),
            hash: stream.hash,
            stream: stream.head.id,
        };
        Self { objects, sizes: compaction.sizes, stream, rewritten }
    }

    fn moves(&self, source: &RecordSource) -> bool {
        source.extent.object.is_none_or(|object| self.rewritten.contains(&object))
    }

    /// How much it moves.
    pub fn bytes(&self) -> usize {
        self.stream.sources.iter().filter(|s| self.moves(s)).map(|s| s.extent.bytes()).sum()
    }

    /// A stream object that is damaged is not rewritten, so it holds up no compaction.
    pub async fn run(mut self) -> Result<Spilled, ReadError> {
        let mut spilled = Spilled::default();
        while let Err(error) = self.rewrite(&mut spilled).await {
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
        let before = self.rewritten.len();
        for source in &self.stream.sources {
            if let Some(object) = source.extent.object.filter(|it| self.rewritten.contains(it)) {
                match source
                    .clone()
                    .check(&self.objects.bucket, self.stream.hash, self.stream.head.id)
                    .await
                {
                    Err(error) if error.is_damage() => _ = self.rewritten.remove(&object),
                    checked => checked?,
                }
            }
        }
        Ok(self.rewritten.len() < before)
    }

    async fn rewrite(&self, spilled: &mut Spilled) -> Result<(), ReadError> {
        let sources = self.stream.sources.iter().cloned();
        let (moving, staying): (Vec<_>, Vec<_>) = sources.partition(|source| self.moves(source));
        spilled.extents = staying.into_iter().map(|source| source.extent).collect();
        spilled.retired = self.rewritten.iter().map(|&object| self.objects.key(object)).collect();
        let (kept, empty) =
            (self.stream.head.kept(), || RecordBlocks::new(self.sizes.stream_block_bytes));
        let mut blocks = empty();
        let mut loads = load(&self.objects.bucket, self.stream.hash, self.stream.head.id, moving);
        while let Some((extent, block)) = loads.try_next().await? {
            copy(&extent, &block, &kept, &mut blocks)?;
            if blocks.bytes() >= self.sizes.object_bytes {
                self.upload(std::mem::replace(&mut blocks, empty()), spilled).await;
            }
        }
        if blocks.bytes() > 0 {
            self.upload(blocks, spilled).await;
        }
        spilled.extents.sort_by_key(|extent| extent.records.start);
        Ok(())
    }

    async fn upload(&self, blocks: RecordBlocks, spilled: &mut Spilled) {
        let (key, extents) = self.objects.upload(blocks).await;
        spilled.extents.extend(extents);
        spilled.created.push(key);
    }
}

/// Copies those of an extent's records that are kept.
pub(super) fn copy(
    extent: &Extent,
    block: &Bytes,
    kept: &KeptRecords,
    to: &mut RecordBlocks,
) -> Result<(), DecodeError> {
    if kept.has_all(&extent.records) {
        to.add(Piece::of_extent(extent, block)?);
        return Ok(());
    }
    for span in decode_spans(extent, block)?.into_iter().flat_map(|span| kept.parts_of(span)) {
        to.add_span(&span);
    }
    Ok(())
}
