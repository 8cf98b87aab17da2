//! Getting at the records that a scan has found, past the caches so as not to flush them.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::codec::DecodeError;
use freshet_core::{NameHash, Seq, StreamId};
use freshet_host::ThreadPool;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use crate::compression::decompress;
use crate::lsm::{BlockRef, Extent, RecordBlocks, decode_spans};
use crate::{ReadError, RetryingStore};

const BLOCKS_PER_READ: usize = 4;
const PARALLEL_READS: usize = 8;
/// A larger block is taken to hold the records of only one stream.
const MAX_SHARED_BLOCK_BYTES: u32 = 256 << 10;

/// An extent, with its block if that is in a table whose records have been read.
#[derive(Clone)]
pub(crate) struct RecordSource {
    pub extent: Extent,
    pub block: Option<Arc<Block>>,
}

/// A block that stays compressed, since a stream holds all of its blocks at once.
pub(crate) struct Block {
    /// It has passed its checksum. Damage fails only those who need the block, so a compaction
    /// gets past it once its streams are deleted.
    stored: Result<Bytes, ReadError>,
    pub(super) at: BlockRef,
    last_opened: LastOpenedBlock,
}

/// The block of one table that was decompressed last, so that the streams in it need that done only once.
pub(super) type LastOpenedBlock = Arc<Mutex<Option<(BlockRef, Bytes)>>>;

impl Block {
    pub(super) fn new(stored: Result<Bytes, ReadError>, at: BlockRef) -> Arc<Self> {
        Self::in_table(stored, at, LastOpenedBlock::default())
    }

    pub(super) fn in_table(
        stored: Result<Bytes, ReadError>,
        at: BlockRef,
        last_opened: LastOpenedBlock,
    ) -> Arc<Self> {
        Arc::new(Self { stored, at, last_opened })
    }

    pub fn raw(&self) -> Result<Bytes, ReadError> {
        let stored = self.stored.as_ref().map_err(Clone::clone)?;
        if let Some((_, raw)) = self.last_opened.lock().as_ref().filter(|(at, _)| *at == self.at) {
            return Ok(raw.clone());
        }
        let raw = decompress(stored, self.at.raw_bytes as usize).ok_or(DecodeError::Malformed)?;
        let raw = Bytes::from(raw);
        if self.at.raw_bytes <= MAX_SHARED_BLOCK_BYTES {
            *self.last_opened.lock() = Some((self.at, raw.clone()));
        }
        Ok(raw)
    }
}

impl RecordSource {
    /// Fetches the block of a packed extent, so that it is like one in a table. `hash` is any of its shard's.
    pub async fn unpack(
        bucket: &RetryingStore,
        hash: NameHash,
        extent: Extent,
    ) -> Result<Self, ReadError> {
        let key = extent.object_key(hash, StreamId::default()).ok_or(DecodeError::Malformed)?;
        let (at, range) = (extent.block, extent.block.range());
        let sound = |bytes: Bytes| at.stored(&bytes, range.start).map(Bytes::copy_from_slice);
        let block = Block::new(Ok(bucket.read(&key, range.clone(), sound).await?), at);
        Ok(Self { extent: Extent { object: None, pack: None, ..extent }, block: Some(block) })
    }

    /// Those of the records that come before `end`, in a block of their own. There must be some.
    pub(super) async fn ending_at(
        self,
        end: Seq,
        bucket: &RetryingStore,
        (hash, stream): (NameHash, StreamId),
    ) -> Result<Self, ReadError> {
        let mut blocks = RecordBlocks::new(usize::MAX);
        let mut loads = load(bucket, hash, stream, vec![self]);
        while let Some((extent, block)) = loads.try_next().await? {
            let spans = decode_spans(&extent, &block)?.into_iter();
            spans.filter_map(|span| span.ending_at(end)).for_each(|span| blocks.add_span(&span));
        }
        Ok(blocks.take_block(|stored, extent| {
            let block = Block::new(Ok(Bytes::copy_from_slice(stored)), extent.block);
            Self { extent, block: Some(block) }
        }))
    }

    /// Reads and decodes the records, to find out whether that can be done.
    pub async fn check(
        self,
        bucket: &RetryingStore,
        hash: NameHash,
        stream: StreamId,
    ) -> Result<(), ReadError> {
        let mut loads = load(bucket, hash, stream, vec![self]);
        while let Some((extent, block)) = loads.try_next().await? {
            decode_spans(&extent, &block)?;
        }
        Ok(())
    }
}

/// Each of one stream's extents with its block, in order. Those that wait stay compressed, and
/// those that are lost are left out.
pub(crate) fn load(
    bucket: &RetryingStore,
    hash: NameHash,
    stream: StreamId,
    sources: Vec<RecordSource>,
) -> BoxStream<'_, Result<(Extent, Bytes), ReadError>> {
    let fetch = move |group: Vec<RecordSource>| async move {
        let blocks = match (&group[0].block, group[0].extent.object_key(hash, stream)) {
            (Some(block), _) => vec![block.clone()],
            (None, None) => unreachable!("the scan was opened without records"),
            (None, Some(key)) => {
                let start = group[0].extent.block.range().start;
                let end = group[group.len() - 1].extent.block.range().end;
                let places = Vec::from_iter(group.iter().map(|source| source.extent.block));
                let check = move |bytes: Bytes| {
                    let block = |at: BlockRef| {
                        Some(Block::new(Ok(bytes.slice_ref(at.stored(&bytes, start)?)), at))
                    };
                    places.iter().copied().map(block).collect()
                };
                let reader = bucket.clone();
                // A task of its own, so that it is retried and checked while the caller uploads.
                let read = async move { reader.read(&key, start..end, check).await };
                bucket.host().spawn(ThreadPool::Compute, read).await?
            }
        };
        let open = |(source, block): (RecordSource, Arc<Block>)| Ok((source.extent, block.raw()?));
        Ok::<_, ReadError>(stream::iter(group.into_iter().zip(blocks).map(open)))
    };
    stream::iter(neighbours(sources)).map(fetch).buffered(PARALLEL_READS).try_flatten().boxed()
}

/// Groups the extents that one GET can fetch. Those in tables need none, and stay alone, as do those in packs.
fn neighbours(sources: Vec<RecordSource>) -> Vec<Vec<RecordSource>> {
    let mut groups: Vec<Vec<RecordSource>> = Vec::new();
    for source in sources.into_iter().filter(|source| !source.extent.is_lost()) {
        let object = source.extent.stream_object();
        let joins = |group: &&mut Vec<RecordSource>| {
            object.is_some() && group[0].extent.object == object && group.len() < BLOCKS_PER_READ
        };
        match groups.last_mut().filter(joins) {
            Some(group) => group.push(source),
            None => groups.push(vec![source]),
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use freshet_core::{NodeEpoch, ObjectId};
    use freshet_host::{Host, RealMachine};
    use futures::FutureExt;

    use super::*;
    use crate::{ListedObject, Put, Store, StoreError, Tag, Tagged};

    struct Empty(Host);

    #[async_trait::async_trait]
    impl Store for Empty {
        async fn get_tagged(&self, _: &str, _: Option<Range<u64>>) -> Result<Tagged, StoreError> {
            self.0.sleep(Duration::from_millis(5)).await;
            Err(StoreError::NotFound)
        }

        async fn put(&self, _: &str, _: Vec<Bytes>, _: Put) -> Result<Tag, StoreError> {
            Ok(Tag::new("1"))
        }

        async fn list(&self, _: &str, _: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
            unreachable!()
        }

        async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
            unreachable!()
        }
    }

    #[test]
    fn a_table_keeps_only_one_small_block_decompressed() {
        let last_opened = LastOpenedBlock::default();
        let mut table = Vec::new();
        let blocks = [100, 100, 1 << 20].map(|bytes| {
            let at = BlockRef::write(&vec![0; bytes], &mut table);
            let stored = Bytes::copy_from_slice(at.stored(&table, 0).unwrap());
            Block::in_table(Ok(stored), at, last_opened.clone())
        });
        let opened = blocks.each_ref().map(|block| block.raw().unwrap());
        assert_eq!(opened.each_ref().map(Bytes::is_unique), [true, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn reads_ahead_that_nobody_is_waiting_for_keep_no_write_from_the_store() {
        let host = Host::new(RealMachine::on_current_runtime());
        let bucket = RetryingStore::new(Arc::new(Empty(host.clone())), host.clone());
        let extent = Extent {
            records: Default::default(),
            latest: Default::default(),
            object: Some(ObjectId { node: NodeEpoch(1), serial: 1 }),
            pack: None,
            block: BlockRef { stored_bytes: 1, ..BlockRef::default() },
            within: 0..1,
        };
        let begin = |_| {
            let sources = vec![RecordSource { extent: extent.clone(), block: None }];
            let mut loads = load(&bucket, NameHash(1), StreamId::default(), sources);
            assert!(loads.next().now_or_never().is_none());
            loads
        };
        // Unconstrained, so that each gets as far as it can in that one poll.
        let _begun =
            tokio::task::unconstrained(async { Vec::from_iter((0..2000).map(begin)) }).await;
        let put = bucket.put("runs/1.2", &[], Put::Overwrite);
        assert_eq!(host.timeout(Duration::from_secs(60), put).await, Some(true));
    }
}
