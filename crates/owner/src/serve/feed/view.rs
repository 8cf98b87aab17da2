//! The owner's shards as they were at one moment, and what a feed can be promised of them.

use std::sync::Arc;

use freshet_core::feed::Watermark;
use freshet_core::{StreamEpoch, Timestamp};
use freshet_peer::feed_cursor::FeedCursor;

use crate::shards::{OwnedShard, ShardSet};
use crate::wal::WalBuffer;

pub(super) struct FeedView {
    pub set: Arc<ShardSet>,
    /// None of the open shards has had a new owner up to this position of the command log.
    pub owned_through: StreamEpoch,
    pub wal: Arc<WalBuffer>,
}

impl FeedView {
    pub fn shard_of(&self, cursor: &FeedCursor) -> Option<&OwnedShard> {
        self.set.find(cursor.hashes.start).filter(|shard| shard.is_open)
    }

    /// The watermark of a reader that has had a shard's changes in `epoch`, up to a batch with this floor.
    pub fn watermark(&self, epoch: StreamEpoch, floor: Timestamp) -> Watermark {
        Watermark { epoch: self.owned_through.max(epoch), time: floor }
    }
}
