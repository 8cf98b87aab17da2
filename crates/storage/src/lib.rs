//! What lives in the bucket, in the order in which a record passes through it: the write-ahead
//! log, checkpoints, runs and stream objects, and at last the collector.

pub mod claim;
mod compression;
pub mod frame;
pub mod gc;
pub mod keys;
pub mod lsm;
pub mod markers;
mod object_ids;
mod store;
mod timing;
pub mod verify;
pub mod wal;

pub use object_ids::{ObjectIdAllocator, ObjectIdLease};
pub use store::backend::ObjectStoreBackend;
pub use store::directory::DirectoryStore;
pub use store::interface::{ListedObject, Put, Space, Store, StoreError};
pub use store::retrying::{LogCapacity, ReadError, RetryingStore, StorePriority, Unreadable};
