//! Freshet's data types and decisions, without any I/O, clock or randomness. Everything here is a
//! pure function, so it can be tested directly and behaves the same in the simulation.
//!
//! [`stream`] has the rules of one stream, and [`cluster`] the rules of which node owns it. Start
//! with those two. [`batch`], [`listing`], [`feed`] and [`erasure`] are messages that clients and nodes share,
//! [`codec`] is the binary encoding, and [`timing`] lists the timers.

pub mod batch;
pub mod cluster;
pub mod codec;
pub mod erasure;
pub mod erasure_log;
pub mod feed;
mod headers;
mod life;
pub mod listing;
pub mod mock_release;
mod name;
mod numbers;
mod offset;
mod offset_mark;
mod portion;
mod producer_id;
mod record;
pub mod rfc3339;
mod salt;
pub mod stand_in;
pub mod stream;
pub mod timing;
mod version;
pub mod view;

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
