//! The rules of expiry: when a stream is deleted for its age, and which uses of it must be logged.
//!
//! A TTL counts from the last use, and a stream is in use for as long as it is tailed. So the owner
//! logs one entry when the first reader arrives and one when the last has left. A new owner that
//! finds the first entry without the second gives the readers a fixed time to reconnect.
//! Clients that could not reach the shard at all are left to [`ShardOutages`].

use std::time::Duration;

use super::rules::deletion;
use super::{Change, Context, Expiry, ShardOutages, StreamHead, TailState};

/// What the owner knows of a stream's use, beyond what it has logged.
#[derive(Clone, Debug, Default)]
pub struct StreamUsage {
    pub call: Use,
    pub tailed: TailState,
    /// When clients may have tried in vain. It matters only to a head with a deadline that has passed.
    pub outages: ShardOutages,
    /// The time just past in which they may have, unknown to the owner. A TTL must have lapsed before that time.
    pub unknown_for: Duration,
}

/// How the call that is being decided uses the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Use {
    /// The call only inspects the stream, or forks it.
    #[default]
    None,
    /// The call reads or changes the stream.
    Once,
    /// The call begins to tail the stream.
    Tail,
}

/// The change that the owner must log before it decides any op: the stream's deletion if it has
/// expired, or else a record of its use, if one is due.
///
/// Expiry is logged like any other deletion, so a clock that goes back cannot revive a stream.
pub fn due_expiry_change(
    head: &StreamHead,
    usage: StreamUsage,
    context: &Context,
) -> Option<Change> {
    let now = context.now;
    let is_overdue = head.deadline()? <= now;
    // The cluster's time may have begun ahead, with most of its clocks. A TTL counts within that time, but a
    // fixed expiry comes from outside. So it waits for the earliest clock, which may be the only right one.
    if let Expiry::At(deadline) = head.settings()?.expiry {
        let due = context.steps.put_off(deadline) + context.clock_lag;
        return (due <= now).then(|| deletion(head, context));
    }
    let Some(ttl) = head.ttl() else { return is_overdue.then(|| deletion(head, context)) };

    let lifetime = ttl.lifetime();
    let served_until = usage.outages.rewind(now - usage.unknown_for, lifetime);
    let judged_at = context.steps.discount(served_until, lifetime);
    let has_lapsed = |used| ttl.deadline(used) <= judged_at;
    let has_expired = match usage.tailed {
        TailState::No => has_lapsed(head.last_use()),
        TailState::Now => false,
        TailState::Until(left) => has_lapsed(head.last_use().max(left)),
    };
    if has_expired {
        return Some(deletion(head, context));
    }
    let needs_touch = usage.call != Use::None && now > head.touched + ttl.slack();
    if usage.tailed == TailState::Now || usage.call == Use::Tail {
        if !head.is_tailed() {
            return Some(Change::Tailed { at: now, tailed: TailState::Now });
        }
        // Listings and compactions see only what is logged. Without a touch, they would keep asking
        // the owner about a tailed stream whose logged deadline has passed.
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
