//! Whether a client would rather wait or be refused.

use std::time::Duration;

/// Making a client wait costs the node nothing, and refusing it costs nearly half of an append. But
/// work for a client that has given up is wasted, and it comes back as a retry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Patience {
    /// It waits for the promised 10 s, and may well lose a record that is refused.
    #[default]
    Waits,
    /// It times out within a few seconds, and sends the request again.
    GivesUp,
}

impl Patience {
    /// The longest that a request may wait for processor time or memory before it is refused.
    pub fn longest_wait(self) -> Duration {
        match self {
            // This leaves time to make it durable.
            Self::Waits => Duration::from_secs(8),
            Self::GivesUp => Duration::from_secs(1),
        }
    }
}
