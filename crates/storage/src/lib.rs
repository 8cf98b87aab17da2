//! What lives in the bucket, in the order in which a record passes through it: the write-ahead
//! log, checkpoints, runs and stream objects, and at last the collector.

mod bucket;
pub mod checkpoint;
pub mod claim;
mod cloud;
pub mod collect;
mod compression;
mod directory;
pub mod frame;
pub mod keys;
pub mod mark;
pub mod merge;
mod mint;
pub mod run;
mod store;
pub mod verify;
pub mod wal;

pub use bucket::{Bucket, LogCapacity, Priority, ReadError, Unreadable};
pub use cloud::Cloud;
pub use directory::Directory;
pub use mint::{Lease, Mint};
pub use store::{Listed, Put, Space, Store, StoreError};
