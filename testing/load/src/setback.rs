//! The reasons for which a client sends a request again.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setback {
    /// No node took the request. A load balancer would have hidden this from its client.
    Unsent,
    /// The connection failed, or was given up on, before the answer was complete.
    Broken,
    /// 503.
    Unavailable,
    /// 429.
    Throttled,
    /// 409: an append arrived too long before its predecessor.
    Overtook,
    /// The client gave up waiting, or was told 408.
    TimedOut,
}

impl Setback {
    /// Whether the server turned the request away.
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Unavailable | Self::Throttled)
    }
}
