//! The link over which a stream's calls can be sent.

use std::sync::Arc;

use freshet_core::StreamEpoch;

use super::hold_signal::HoldReason;
use crate::peers::{PeerLink, PeerPool};

/// Where a stream's calls can go just now.
pub(super) enum CallRoute {
    /// The link to the owner, and the epoch in which it owns the stream's shard.
    Open(Arc<PeerLink>, StreamEpoch),
    /// The same for a link that takes only tails' reads, while the owner's own is silent or jammed. Other
    /// calls wait.
    TailsOnly(Arc<PeerLink>, StreamEpoch),
    /// The shard has no live owner, must skip numbers first, or the link is not ready. Calls wait.
    Blocked,
    /// The shard has been stopped, for the given reason. Calls fail.
    Stopped(String),
}

impl CallRoute {
    /// The route that tails take in place of this one, if its link is open but jammed.
    pub fn detour_for_tails(&self, pool: &PeerPool) -> Option<Self> {
        let Self::Open(link, epoch) = self else { return None };
        Some(Self::TailsOnly(pool.table.tail_link(link.peer)?, *epoch))
    }

    /// Why a call with this route is held, if it is.
    pub fn hold_reason(&self) -> HoldReason {
        if matches!(self, Self::Blocked | Self::TailsOnly(..)) {
            HoldReason::NoRoute
        } else {
            HoldReason::Other
        }
    }
}
