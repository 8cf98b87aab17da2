//! Cursors, which give each round of live reads a URL that no cache has seen.

use freshet_core::Timestamp;
use freshet_host::Host;

use crate::timing::{CURSOR_INTERVAL_S, MAX_CURSOR_LEAP_S};

/// 9 October 2024, from which the protocol counts.
const ORIGIN: Timestamp = Timestamp(1_728_432_000_000);
const MAX_LEAP: u64 = MAX_CURSOR_LEAP_S / CURSOR_INTERVAL_S;

/// The number of the current interval, or else something past the cursor that the client `echoed`.
pub fn after(echoed: Option<u64>, host: &Host) -> u64 {
    let current = host.wall().since(ORIGIN).as_secs() / CURSOR_INTERVAL_S;
    match echoed {
        Some(echoed) if echoed >= current => echoed.saturating_add(1 + host.random() % MAX_LEAP),
        _ => current,
    }
}
