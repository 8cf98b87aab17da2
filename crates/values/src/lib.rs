//! The values that everything else is made of: names, numbers, offsets and records, and their binary encoding.
//!
//! `freshet-core` has the rules over these values and exports them again, so other crates import them from there.

pub mod codec;
mod headers;
mod life;
pub mod mock_release;
mod name;
mod numbers;
mod offset;
mod offset_mark;
mod portion;
pub mod producer_id;
mod record;
pub mod rfc3339;
pub mod salt;
pub mod version;

pub use headers::{BadHeaders, Headers};
pub use life::ClusterLife;
pub use name::{BadName, HashRange, HashSeed, NameHash, StreamName};
pub use numbers::{
    BatchNo, Era, Generation, LogPosition, LogicalTime, NodeEpoch, ObjectId, Seq, StreamEpoch,
    StreamId, Timestamp,
};
pub use offset::{BadOffset, MarkedOffset, Offset, StreamTag};
pub use offset_mark::{MAX_HELD_BYTES, OffsetMark};
pub use portion::portion;
pub use record::{Bodies, Record, RecordTooLarge, Span};
pub use salt::{Salt, SaltRange, Salted, Salts};
