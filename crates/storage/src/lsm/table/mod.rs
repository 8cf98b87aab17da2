//! A table: one part of a run, like an SSTable. The child modules have its format. [`Table`] is
//! what the metadata database knows of it: where it is, and enough to plan compactions without
//! reading it.

mod block;
mod change_times;
mod directory;
mod extent;
mod fields;
mod filter;
mod index;
mod key;
mod label;
mod pack_ref;
mod producer_sums;
mod records;
mod released_rows;
mod row_state;
mod stems;
mod whole_head;
mod writer;

use std::ops::Range;

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::stream::{StreamHead, TailState};
use freshet_core::{HashRange, LogicalTime, NameHash, ObjectId, Timestamp};
use freshet_meta::{TableKey, TableRow};
use serde::{Deserialize, Serialize};

pub use self::block::BlockRef;
pub use self::change_times::{ChangeTimes, EpochStarts};
pub use self::directory::{DirectoryBlock, Row, RowValue};
pub use self::extent::Extent;
pub use self::index::Index;
pub use self::key::{Part, RowKey, StreamRef};
pub use self::label::RunLabel;
pub use self::pack_ref::{PackRef, PackUse};
pub(crate) use self::producer_sums::ProducerSums;
pub(crate) use self::records::{Piece, RecordBlocks, decode_spans};
pub(super) use self::records::{put_span, take_spans};
pub(crate) use self::released_rows::upgrade_directory_block;
pub(crate) use self::whole_head::WholeHead;
pub(crate) use self::writer::TableWriter;
pub use self::writer::{TableSizes, WrittenTable};
use crate::keys;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub object: ObjectId,
    /// Where the table begins in its object. Its blocks count from there.
    pub offset: u64,
    /// Where its directory begins.
    pub directory: u32,
    /// Its last block.
    pub index: BlockRef,
    /// Where its run's range of the log ends. This tells runs apart, and orders them.
    pub rank: LogicalTime,
    /// Its first row's key. Every key in the run's earlier tables sorts before it.
    pub first_name: Box<str>,
    /// The shard that it was written for, which may since have split.
    pub hashes: HashRange,
    pub written: Timestamp,
    pub source: TableSource,
    /// Since when its run has deleted, trimmed or expired records that may still be stored.
    pub obsoletes: Option<Timestamp>,
    /// No stream that was created in it expires before this, and no cohort that began in it, and
    /// no tombstone that was kept for the change feed.
    /// A fork reference that keeps records counts as due already, since only a check of the fork
    /// can tell.
    pub expires: Option<Timestamp>,
    /// Every tombstone that has been dropped from its run came before this.
    pub forgotten: LogicalTime,
    /// What its rows mean by [`TailState::Now`], if any says so. Once the shard has left the owner that
    /// had those readers, it is the time until which they are waited for.
    pub tailed: TailState,
    pub changes: ChangeTimes,
}

/// What has written a table. Releases had a `bool` here, which is encoded like the first two cases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableSource {
    Compaction,
    /// The table lies beside other shards' tables.
    Checkpoint,
    /// A compaction whose output uses packs. Only the run's first table says so.
    CompactionWithPacks(PackUse),
}

impl Versioned for Table {
    const VERSION: u8 = 12;

    fn to_bytes_in(&self, cluster: ClusterVersion) -> Bytes {
        let version = if cluster >= ClusterVersion::V4 { Self::VERSION } else { 11 };
        codec::with_version(version, self, cluster)
    }

    /// Version 11 has no head that says when its stream began. Version 10 has fewer kinds of head. Version 9 has other directory blocks, and no head with originals. Version 6 also has no head that is `Continued`,
    /// none of the later fields of forks' links, and no [`Part::LaterExtents`].
    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if matches!(version, 6 | 9 | 10 | 11) {
            codec::decode(bytes)
        } else {
            Err(DecodeError::Version(version))
        }
    }
}

impl Table {
    pub fn bytes(&self) -> u64 {
        self.index.range().end
    }

    pub fn is_in_checkpoint(&self) -> bool {
        self.source == TableSource::Checkpoint
    }

    /// Whether the two tables can be of one run.
    pub(super) fn was_written_with(&self, other: &Self) -> bool {
        let writing = |it: &Self| (it.object.node, it.written, it.hashes, it.is_in_checkpoint());
        writing(self) == writing(other)
    }

    /// Its run's use of packs, if it is that run's first table.
    pub fn packs(&self) -> Option<PackUse> {
        match self.source {
            TableSource::CompactionWithPacks(packs) => Some(packs),
            TableSource::Compaction | TableSource::Checkpoint => None,
        }
    }

    pub fn key(&self, shard: NameHash) -> TableKey {
        TableKey { shard, object: self.object }
    }

    pub fn row(&self, shard: NameHash) -> TableRow {
        TableRow { key: self.key(shard), table: self.to_bytes() }
    }

    pub fn object_key(&self) -> String {
        keys::run_object(self.object)
    }

    /// Brings a head from one of its rows up to date with [`tailed`](Self::tailed).
    pub(super) fn resolve_readers(&self, head: &mut StreamHead) {
        if head.is_tailed() {
            head.tailed = self.tailed;
        }
    }

    /// Tells it apart from every other table.
    pub(super) fn place(&self) -> (ObjectId, u64) {
        (self.object, self.offset)
    }

    /// Where a part of the table lies in its object.
    pub(crate) fn locate(&self, part: Range<u64>) -> Range<u64> {
        self.offset.saturating_add(part.start)..self.offset.saturating_add(part.end)
    }
}
