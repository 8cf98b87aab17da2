//! The `Stream-Cursor` of live reads. Clients put it in their next URL, so a CDN can collapse the
//! readers of one interval into one request, and never serves a client the same cached response
//! twice.

use freshet_core::Timestamp;
use freshet_host::Host;

use crate::timing::{CURSOR_INTERVAL_S, MAX_CURSOR_LEAP_S};

/// 9 October 2024, from which the protocol counts.
const ORIGIN: Timestamp = Timestamp(1_728_432_000_000);
/// The most intervals by which a cursor jumps ahead.
const MAX_LEAP: u64 = MAX_CURSOR_LEAP_S / CURSOR_INTERVAL_S;

/// The cursor for a response: the number of the current interval, or a random later one if the
/// cursor that the client `echoed` has reached that already.
pub fn after(echoed: Option<u64>, host: &Host) -> u64 {
    let current = host.wall().since(ORIGIN).as_secs() / CURSOR_INTERVAL_S;
    match echoed {
        Some(echoed) if echoed >= current => echoed.saturating_add(1 + host.random() % MAX_LEAP),
        _ => current,
    }
}
