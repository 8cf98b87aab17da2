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
mod object_ids;
pub mod run;
mod store;
pub mod verify;
pub mod wal;

pub use bucket::{LogCapacity, ReadError, RetryingStore, StorePriority, Unreadable};
pub use cloud::ObjectStoreBackend;
pub use directory::Directory;
pub use object_ids::{ObjectIdAllocator, ObjectIdLease};
pub use store::{ListedObject, Put, Space, Store, StoreError};
