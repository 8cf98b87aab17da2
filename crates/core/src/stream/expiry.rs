//! When a stream expires, and what is logged to keep one with a TTL alive.
//!
//! A TTL counts from the last use, and being tailed is a use that lasts. The log has one entry when
//! readers arrive and one when they have left, so that a new owner knows to wait for them. If the
//! second is missing, the shard's next owner sets the time until which they count, once and for all.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::rules::deletion;
use super::{Change, Context, Expiry, StreamHead};
use crate::Timestamp;
use crate::timing::{MAX_TTL_SLACK, MIN_TAIL_LINGER};

/// What the owner knows of a stream's use, beyond its log.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamUsage {
    pub call: Use,
    pub tailed: TailState,
}

/// How the call that is being decided uses the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Use {
    /// It only inspects the stream, or forks it.
    #[default]
    None,
    /// It reads or changes the stream.
    Once,
    /// It begins a tail.
    Tail,
}

/// Whether readers are tailing the stream, as its owner or a stretch of its log knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TailState {
    /// There is no news of any.
    #[default]
    No,
    Now,
    /// The last one left at this time. For readers that were cut off and may be back, it is the
    /// time until which they are waited for.
    Until(Timestamp),
}

/// The expiry or the sign of use that is due, to be logged before any op is decided.
///
/// Expiry is a deletion like any other, so no clock can bring back a stream that was seen gone.
pub fn due_expiry_change(
    head: &StreamHead,
    usage: StreamUsage,
    context: &Context,
) -> Option<Change> {
    let now = context.now;
    let is_overdue = head.deadline()? <= now;
    let Some(ttl) = head.ttl() else { return is_overdue.then(|| deletion(head, context)) };

    let has_expired = match usage.tailed {
        TailState::No => is_overdue,
        TailState::Now => false,
        TailState::Until(left) => is_overdue && ttl.deadline(left) <= now,
    };
    if has_expired {
        return Some(deletion(head, context));
    }
    let needs_touch = usage.call != Use::None && now > head.touched + ttl.slack();
    if usage.tailed == TailState::Now || usage.call == Use::Tail {
        if !head.is_tailed() {
            return Some(Change::Tailed { at: now, tailed: TailState::Now });
        }
        // Listings and compactions see only the log, and keep asking about a stream that is overdue.
        return (is_overdue || needs_touch).then_some(Change::Touch { at: now });
    }
    match usage.tailed {
        TailState::Until(left) if head.is_tailed() && left + ttl.linger() <= now => {
            let at = if usage.call == Use::None { left } else { now };
            Some(Change::Tailed { at, tailed: usage.tailed })
        }
        _ => needs_touch.then_some(Change::Touch { at: now }),
    }
}

/// How long a stream outlives its last use.
#[derive(Clone, Copy, Debug)]
pub struct Ttl(Duration);

impl Ttl {
    /// Uses this soon after an entry are not logged. The stream lives this much longer to make up.
    fn slack(self) -> Duration {
        (self.0 / 16).min(MAX_TTL_SLACK)
    }

    /// How long a stream must have had no readers before that is logged.
    pub fn linger(self) -> Duration {
        self.slack().max(MIN_TAIL_LINGER)
    }

    fn deadline(self, last_use: Timestamp) -> Timestamp {
        last_use + self.0 + self.slack()
    }
}

impl StreamHead {
    /// The stream's TTL, if it has one that use can extend. Nothing extends a TTL of zero.
    pub fn ttl(&self) -> Option<Ttl> {
        match self.settings()?.expiry {
            Expiry::Idle { seconds: seconds @ 1.. } => Some(Ttl(Duration::from_secs(seconds))),
            _ => None,
        }
    }

    /// Whether the log says that readers have arrived, and not yet that they have left.
    pub fn is_tailed(&self) -> bool {
        self.tailed == TailState::Now
    }

    /// The last use that the log knows of. It lies ahead while readers are being waited for.
    pub fn last_use(&self) -> Timestamp {
        match self.tailed {
            TailState::Until(left) => left.max(self.touched),
            TailState::No | TailState::Now => self.touched,
        }
    }

    /// When the stream expires, going by its log alone. Only its owner knows of later use.
    pub fn deadline(&self) -> Option<Timestamp> {
        match self.settings()?.expiry {
            Expiry::Never => None,
            Expiry::At(deadline) => Some(deadline),
            Expiry::Idle { seconds } => {
                Some(Ttl(Duration::from_secs(seconds)).deadline(self.last_use()))
            }
        }
    }
}
