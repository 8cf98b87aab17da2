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

/// Ends the cursor of a reader that joins the bytes of its responses, and so may have a part of a character.
/// No event of text can carry the rest of that character, so this reader's events are in base64.
pub const BYTEWISE_MARK: &str = "b";
/// The cursor of a plain read that ends within a character, or is not in UTF-8. Only a reader that knows the protocol sends it back.
pub const FIRST_BYTEWISE: &str = "0b";

/// The cursor that a client has sent back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EchoedCursor {
    interval: Option<u64>,
    pub is_bytewise: bool,
}

impl EchoedCursor {
    /// Cursors are opaque to clients, and another server's may look different.
    pub fn parse(text: &str) -> Self {
        let unmarked = text.strip_suffix(BYTEWISE_MARK);
        let interval = unmarked.unwrap_or(text).parse().ok();
        Self { interval, is_bytewise: interval.and(unmarked).is_some() }
    }
}

/// The cursor for a response: the number of the current interval, or a random later one if the
/// cursor that the client `echoed` has reached that already.
pub fn after(echoed: EchoedCursor, host: &Host) -> u64 {
    let current = host.wall().since(ORIGIN).as_secs() / CURSOR_INTERVAL_S;
    match echoed.interval {
        Some(echoed) if echoed >= current => echoed.saturating_add(1 + host.random() % MAX_LEAP),
        _ => current,
    }
}
