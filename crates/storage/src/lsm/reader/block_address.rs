//! Where a block is: in the bucket, and in the cache.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::ObjectId;

use super::cache::CacheKey;
use crate::lsm::{BlockRef, Table, upgrade_directory_block};

/// A block, and the object that it is in.
#[derive(Clone)]
pub(crate) struct BlockAddress {
    pub key: Arc<str>,
    pub object: ObjectId,
    /// Where the block's own offset counts from.
    pub base: u64,
    pub block: BlockRef,
    pub is_directory: bool,
}

impl BlockAddress {
    pub fn in_table(table: &Table, block: BlockRef) -> Self {
        let key = table.object_key().into();
        Self { key, object: table.object, base: table.offset, block, is_directory: false }
    }

    pub fn in_directory(table: &Table, block: BlockRef) -> Self {
        Self { is_directory: true, ..Self::in_table(table, block) }
    }

    /// Finds the block in `bytes`, which begin at `origin` in its table or stream object, if it is sound.
    /// Returns it as the cache holds it.
    pub(super) fn open(&self, bytes: &[u8], origin: u64) -> Option<Bytes> {
        let raw = self.block.open(bytes, origin)?;
        if self.is_directory { upgrade_directory_block(raw).ok() } else { Some(raw) }
    }

    pub(super) fn range(&self) -> Range<u64> {
        let Range { start, end } = self.block.range();
        self.base.saturating_add(start)..self.base.saturating_add(end)
    }

    pub(super) fn place(&self) -> CacheKey {
        (self.object, self.range().start)
    }
}
