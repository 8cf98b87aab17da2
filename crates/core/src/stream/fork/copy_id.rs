//! The IDs of references to restored forks.
//!
//! A restore makes its references before the stream exists and has an ID. So each has a made-up ID, which names any
//! restored copy of the stream with a certain tag.

use xxhash_rust::xxh3::xxh3_64;

use crate::{LogicalTime, NodeEpoch, StreamId, StreamName, StreamTag};

/// No node epoch has this bit.
const COPY_BIT: u64 = 1 << 63;

/// The ID of a reference to a copy of `original`. The copy is about to be imported on this `condition`, or else exists.
///
/// Each attempt gets an ID of its own, since a check may be about to drop the reference of an earlier attempt.
pub fn copy_id(original: StreamTag, name: &StreamName, condition: Option<LogicalTime>) -> StreamId {
    let attempt = xxh3_64(format!("{condition:?}{name}").as_bytes());
    StreamId { node: NodeEpoch(attempt | COPY_BIT), serial: original.0 }
}

/// Whether no stream has ever had this ID. A tombstone with such an ID has only stopped an import, and is no deletion.
pub fn is_made_up(id: StreamId) -> bool {
    original_of(id).is_some()
}

/// The original's tag, if this is a [`copy_id`].
pub fn original_of(id: StreamId) -> Option<StreamTag> {
    (id.node.0 & COPY_BIT != 0).then_some(StreamTag(id.serial))
}
