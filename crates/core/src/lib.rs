//! What Freshet knows without doing any I/O: names, records, the rules of a stream, the cluster
//! map, and the decisions that are taken from them.

pub mod batch;
pub mod cluster;
pub mod codec;
pub mod listing;
mod name;
mod numbers;
mod portion;
mod record;
pub mod stream;
pub mod timing;

pub use name::{BadName, HashRange, HashSeed, NameHash, StreamName};
pub use numbers::{
    BatchNo, Generation, LogPosition, LogicalTime, NodeEpoch, ObjectId, Seq, StreamEpoch, StreamId,
    Timestamp,
};
pub use portion::portion;
pub use record::{Bodies, RecordTooLarge, Span};
