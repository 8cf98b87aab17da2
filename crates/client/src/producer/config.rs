//! The settings of a producer.

use std::time::Duration;

use freshet_core::LogicalTime;
use freshet_core::stream::{ContentType, Expiry, Retention};

use crate::timing;

/// What a [`crate::Producer`] appends to, and how it batches and pipelines.
#[derive(Clone, Debug, PartialEq)]
pub struct ProducerConfig {
    pub content_type: ContentType,
    // Saves the caller from creating each stream first; that was not measured. Off because a wrong
    // name would make a stream. Turn it on if the writer is the first to know of a stream. See
    // `journal/bugs/bug-46-retry-undid-an-erasure.md`.
    /// Create the streams that do not exist, with this expiry.
    pub or_create: Option<Expiry>,
    /// The retention of the streams that the producer creates.
    pub retention: Option<Retention>,
    /// How long a record waits for others to share its request.
    pub linger: Duration,
    /// How many calls may be in flight to one node. Records queue behind them, and then go together.
    pub max_in_flight: usize,
    /// The latency beyond which a call shows a backlog at its node, so that fewer are kept in
    /// flight. It should be well above an append's usual latency.
    pub slow_call: Duration,
    /// How many bytes may be unacknowledged before [`crate::Producer::append`] waits. As many again may hold
    /// the names of the streams that were written lately.
    pub buffer_bytes: u32,
    /// What an [`Op::LookUp`](crate::Op::LookUp) has returned, for a producer of that one stream. It then creates
    /// nothing, and appends to no later stream of the name, however long it has been idle.
    pub last_deletion: Option<LogicalTime>,
}

impl ProducerConfig {
    /// The defaults for streams of this type, which must exist already.
    pub fn of(content_type: ContentType) -> Self {
        Self {
            content_type,
            or_create: None,
            retention: None,
            linger: timing::DEFAULT_LINGER,
            max_in_flight: 32,
            slow_call: timing::DEFAULT_SLOW_CALL,
            buffer_bytes: 64 << 20,
            last_deletion: None,
        }
    }

    /// Creates a stream with its first record.
    pub fn or_create(self, expiry: Expiry) -> Self {
        Self { or_create: Some(expiry), ..self }
    }
}
