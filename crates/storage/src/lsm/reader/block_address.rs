//! Where a block is: in the bucket, and in the cache.

use std::ops::Range;
use std::sync::Arc;

use freshet_core::ObjectId;

use super::cache::CacheKey;
use crate::lsm::{BlockRef, Table};

/// A block, and the object that it is in.
#[derive(Clone)]
pub(crate) struct BlockAddress {
    pub key: Arc<str>,
    pub object: ObjectId,
    /// Where the block's own offset counts from.
    pub base: u64,
    pub block: BlockRef,
}

impl BlockAddress {
    pub fn in_table(table: &Table, block: BlockRef) -> Self {
        Self { key: table.object_key().into(), object: table.object, base: table.offset, block }
    }

    pub(super) fn range(&self) -> Range<u64> {
        let Range { start, end } = self.block.range();
        self.base.saturating_add(start)..self.base.saturating_add(end)
    }

    pub(super) fn place(&self) -> CacheKey {
        (self.object, self.range().start)
    }
}
