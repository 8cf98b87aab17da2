//! Everything that Freshet keeps in the bucket: a write-ahead log, and an LSM tree for each shard.
//!
//! A record is first written to its node's [`wal`]. A [checkpoint](lsm::checkpoint) later sorts it
//! into a run of its shard's [`lsm`] tree, and [compaction](lsm::compaction) combines runs. [`gc`]
//! finds the objects that are left over. [`markers`] and [`claim`] guard the bucket against a stale
//! or copied database, and [`backup`] copies it. Requests go through [`RetryingStore`], and [`keys`]
//! has the bucket's layout.

pub mod backup;
pub mod claim;
mod compression;
pub mod frame;
pub mod gc;
mod held_checkpoint;
pub mod keys;
pub mod lsm;
pub mod markers;
mod object_ids;
pub mod pack_sweep;
pub mod sorted_notes;
mod store;
mod tag;
pub mod time_setting;
pub mod timing;
pub mod upload_proof;
pub mod verify;
pub mod wal;

pub use held_checkpoint::HeldCheckpoint;
pub use object_ids::{Blank, EpochLiveness, ObjectIdAllocator, ObjectIdLease};
pub use store::backend::ObjectStoreBackend;
pub use store::contract;
pub use store::directory::DirectoryStore;
pub use store::interface::{
    ListedObject, ListedPage, Put, Space, Store, StoreError, Tagged, VersionCursor, VersionSearch,
};
pub use store::retrying::{
    ListingPages, LogCapacity, ReadError, RetryingStore, StorePriority, Unreadable,
};
pub use tag::Tag;
