//! Getting at the records that a scan has found, past the caches so as not to flush them.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use freshet_core::codec::DecodeError;
use freshet_core::{NameHash, StreamId};
use futures::stream::{self, BoxStream, StreamExt};

use super::{BlockRef, Extent};
use crate::{Bucket, ReadError, keys};

const BLOCKS_PER_READ: usize = 4;
const PARALLEL_READS: usize = 8;

/// An extent, with its block if that is in a table whose records have been read.
pub(crate) struct Source {
    pub extent: Extent,
    pub block: Option<Arc<Block>>,
}

/// A block that is decompressed when first needed, and only once for all the streams in it.
pub(crate) struct Block {
    table: Bytes,
    pub(super) at: BlockRef,
    raw: OnceLock<Option<Bytes>>,
}

impl Block {
    pub(super) fn new(table: Bytes, at: BlockRef) -> Arc<Self> {
        Arc::new(Self { table, at, raw: OnceLock::new() })
    }

    pub fn raw(&self) -> Result<Bytes, DecodeError> {
        self.raw.get_or_init(|| self.at.open(&self.table, 0)).clone().ok_or(DecodeError::Malformed)
    }
}

/// Each of one stream's extents with its block, in order, a few at a time.
pub(crate) fn load(
    bucket: &Bucket,
    hash: NameHash,
    stream: StreamId,
    sources: Vec<Source>,
) -> BoxStream<'_, Result<Vec<(Extent, Bytes)>, ReadError>> {
    let load = move |group: Vec<Source>| async move {
        let blocks = match (&group[0].block, group[0].extent.object) {
            (Some(block), _) => vec![block.raw()?],
            (None, None) => unreachable!("the scan was opened without records"),
            (None, Some(object)) => {
                let start = group[0].extent.block.range().start;
                let end = group[group.len() - 1].extent.block.range().end;
                let open = |bytes: Bytes| {
                    group.iter().map(|s| s.extent.block.open(&bytes, start)).collect()
                };
                bucket.read(&keys::stream_object(hash, stream, object), start..end, open).await?
            }
        };
        Ok(group.into_iter().map(|source| source.extent).zip(blocks).collect())
    };
    stream::iter(neighbours(sources)).map(load).buffered(PARALLEL_READS).boxed()
}

/// Groups the extents that one GET can fetch. Those in tables need none, and stay alone.
fn neighbours(sources: Vec<Source>) -> Vec<Vec<Source>> {
    let mut groups: Vec<Vec<Source>> = Vec::new();
    for source in sources {
        let object = source.extent.object;
        let joins = |group: &&mut Vec<Source>| {
            object.is_some() && group[0].extent.object == object && group.len() < BLOCKS_PER_READ
        };
        match groups.last_mut().filter(joins) {
            Some(group) => group.push(source),
            None => groups.push(vec![source]),
        }
    }
    groups
}
